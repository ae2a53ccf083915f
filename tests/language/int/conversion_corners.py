# Conversions at the edges of 64 bits, of a float's precision, and of the digit limit.


def show(function, *args, **keywords):
    try:
        print(repr(function(*args, **keywords)))
    except (ArithmeticError, TypeError, ValueError) as error:
        print(type(error).__name__)


class Index:
    def __index__(self):
        return 3


class Own(int):
    def __int__(self):
        return 8

    def __round__(self, places="none"):
        return places

    def __pow__(self, exponent, modulus=None):
        return exponent, modulus


for text in ["0x_f", "0_0", "01", "1__0", "\u2003-\u0663\u0664 ", "+-1", "0b", b" 12 "]:
    show(int, text, 0)
show(int, "-9223372036854775808")
show(lambda: len(str(int("9" * 4300))))
show(int, "9" * 4301)
show(str, 10**4300)
show(int, "11", base=Index())
show(int, Own(1))
show(float, Index())
show(hex, Index())
show(round, Own(1))
show(round, Own(1), 2)
show(pow, Own(1), 2, 3)
show(pow, 3, -1, mod=-7)
show(round, 250, -2)
show(round, 250.5, -2)
show(round, 1.7e308, -308)
show(float, 2**1024 - 2**970 - 1)
show(float, 2**1024 - 2**970)
show(lambda: (10**400 + 1) / 10**399)
show(lambda: 3 / 2**1075)
show(divmod, -(2**63), -1)
show(abs, -(2**63))
show(abs, True)
show(float.fromhex, "0x1.8p-1074")
show((-128).to_bytes, 1, "big", signed=True)
show((128).to_bytes, 1, "big", signed=True)
show((-1).to_bytes, 0, signed=True)
show((-(2**63)).to_bytes, 8, "little", signed=True)
show(int.from_bytes, [255, 1], "little", signed=True)
show(int.from_bytes, 3)
show(int.from_bytes, Index())
show(lambda: type(Own.from_bytes(b"\x01")).__name__)
show(bool.from_bytes, b"\x02")
