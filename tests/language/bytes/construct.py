def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: bytes())
attempt(lambda: bytes(3))
attempt(lambda: bytes([0, 65, 255]))
attempt(lambda: bytes(n for n in range(3)))
attempt(lambda: bytes("é", "utf-8"))
attempt(lambda: bytes(b"x"))
attempt(lambda: bytes("x"))
attempt(lambda: bytes([256]))
attempt(lambda: bytes([-1]))
attempt(lambda: bytes(["a"]))
attempt(lambda: bytes(-1))
attempt(lambda: bytes(1.5))
