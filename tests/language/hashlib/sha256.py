import hashlib


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for size in (0, 1, 55, 56, 64, 1000):
    print(size, hashlib.sha256(b"a" * size).hexdigest())
digest = hashlib.sha256("é".encode()).digest()
print(digest, len(digest), int.from_bytes(digest[:8], "big"))
attempt(lambda: hashlib.sha256("text"))
attempt(lambda: hashlib.sha256(1))
