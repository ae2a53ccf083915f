class OneBased(list):
    def __getitem__(self, i):
        return super().__getitem__(i - 1)

    def append(self, item):
        list.append(self, item * 2)

    def __repr__(self):
        return "OneBased" + super().__repr__()


class Backwards(list):
    def __iter__(self):
        return reversed(self)


x = OneBased("ab")
x.append("c")
x.extend("d")
a, b = Backwards([1, 2])
print(x[1], x, [x], list(x), a, b, list(Backwards([1, 2])), Backwards([1, 2]))
