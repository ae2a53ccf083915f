def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Measured:
    def __init__(self, length):
        self.length = length

    def __iter__(self):
        print("iter")
        return iter([2, 1])

    def __len__(self):
        print("len")
        return self.length


class Hinted:
    def __init__(self):
        self.items = [1, 2]

    def __iter__(self):
        print("iter")
        return self

    def __length_hint__(self):
        print("hint")
        return 7

    def __next__(self):
        if not self.items:
            raise StopIteration
        return self.items.pop()


print(list(Hinted()), tuple(Hinted()))
for use in list, tuple, sorted, lambda x: sorted(set(x)), lambda x: [0, *x], lambda x: [].extend(x), lambda x: max(*x):
    for length in 5, -1, "wrong":
        attempt(lambda: use(Measured(length)))
