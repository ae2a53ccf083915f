import hashlib
import hmac

for make in (hashlib.blake2b, hashlib.blake2s):
    for length in (0, 64, 129):
        print(make(bytes(range(length))).hexdigest())
    keyed = make(digest_size=11, key=b"key", salt=b"salt", person=b"me")
    copy = keyed.copy()
    keyed.update(memoryview(b"bolts"))
    print(keyed.name, keyed.digest_size, keyed.block_size, keyed.hexdigest(), copy.digest())
    for wrong in ({"digest_size": 65}, {"key": bytes(65)}, {"salt": bytes(17)}):
        try:
            make(**wrong)
        except ValueError as error:
            print(error)
print(hmac.new(b"key", b"bolts", "blake2s").hexdigest())
