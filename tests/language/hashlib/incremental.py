from hashlib import sha256


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


running = sha256()
for piece in (b"ab", b"", b"c" * 70):
    running.update(piece)
    print(running.hexdigest())
fork = running.copy()
fork.update(b"!")
print(running.digest() == sha256(b"ab" + b"c" * 70).digest(), fork.hexdigest()[:16])
print(running.name, running.digest_size, running.block_size)
attempt(lambda: running.update("text"))
