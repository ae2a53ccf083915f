def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for a in (0, 5, -5, 255):
    for b in (3, -3):
        print(a & b, a | b, a ^ b, ~a)
print(1 << 0, -1 >> 100, 1 >> 64, -5 >> 1, 0 << 1000, 3 << 62)
attempt(lambda: 1 << -1)
attempt(lambda: 1 >> -1)
attempt(lambda: 1.0 & 1)
attempt(lambda: ~1.5)
