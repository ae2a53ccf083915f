def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


values = [2**64, -(2**64), 2**100 - 1, -(2**65) - 12345, -1, 77]
for a in values:
    for b in values:
        print(a & b, a | b, a ^ b)
    print(~a, a >> 3, a >> 64, a >> 200, a << 33)
attempt(lambda: 1 >> 2**70)
attempt(lambda: 0 << 2**70)
