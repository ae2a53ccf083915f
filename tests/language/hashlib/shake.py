import hashlib

for made in (hashlib.shake_128(b"bolts"), hashlib.new("shake256", bytes(136))):
    print(made.name, made.digest_size, made.block_size, made.copy().hexdigest(20))
