def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


values = [[], [0], [1], [1, 0], [1, 2], [1.0, 2]]
for a in values:
    print([(a < b, a == b, a >= b) for b in values])
attempt(lambda: [1] == (1,))
attempt(lambda: [1] < (1,))
attempt(lambda: [1, "a"] < [2, 1])
attempt(lambda: [1, "a"] < [1, 1])
attempt(lambda: [None] <= [None])
attempt(lambda: [[1, [2]]] < [[1, [3]]])
