def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for n in (0, 1, -1, 255, -256, 2**64, -(2**70) + 1):
    print(n.bit_length(), n.bit_count())
    print(bin(n), oct(n), hex(n))
    print(n.real, n.imag, n.numerator, n.denominator, n.as_integer_ratio())
attempt(lambda: hex(1.0))
attempt(lambda: bin("1"))
