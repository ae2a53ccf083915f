def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for x in (0.0, -1.0, 0.1, 5e-324, 1e300, float("inf")):
    print(x.hex(), float.fromhex(x.hex()) == x)
attempt(lambda: float.fromhex("0x1.8p1"))
attempt(lambda: float.fromhex("ff"))
attempt(lambda: float.fromhex("0xg"))
