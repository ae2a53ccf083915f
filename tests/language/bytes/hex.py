def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: b"\x00\xab\xff".hex())
attempt(lambda: b"".hex())
attempt(lambda: b"abc".hex(":"))
attempt(lambda: b"abcde".hex("-", 2))
attempt(lambda: bytes.fromhex("00 aB ff"))
attempt(lambda: bytes.fromhex("abc"))
attempt(lambda: bytes.fromhex("zz"))
attempt(lambda: bytes.fromhex(""))
