def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


a, b = {1, 2, 3}, {3, 4}
print(sorted(a | b), sorted(a & b), sorted(a - b), sorted(a ^ b))
print(a < a, a <= a, a > {1}, a >= b, a < b, a == {3.0, 2, True}, a != b)
print(set(), {1}, {(1, 2)}, len({1, 1.0, True}), bool(set()))
attempt(lambda: a | [1])
attempt(lambda: a <= [1])
attempt(lambda: a + b)
attempt(lambda: a[0])
attempt(lambda: {[1]})
attempt(lambda: set(1))
