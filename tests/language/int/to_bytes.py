def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: (258).to_bytes(2, "big"))
attempt(lambda: (258).to_bytes(4, "little"))
attempt(lambda: (-128).to_bytes(1, "big", signed=True))
attempt(lambda: (128).to_bytes(1, "big", signed=True))
attempt(lambda: (-1).to_bytes(1, "big"))
attempt(lambda: (256).to_bytes(1, "big"))
attempt(lambda: (0).to_bytes(0, "big"))
attempt(lambda: (65).to_bytes())
attempt(lambda: (1).to_bytes(1, "middle"))
attempt(lambda: int.from_bytes(b"\xff\xfe", "big", signed=True))
attempt(lambda: int.from_bytes([1, 2], "little"))
attempt(lambda: int.from_bytes(b"\x01" * 12, "big"))
