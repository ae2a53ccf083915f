class Key:
    def __init__(self, n):
        self.n = n

    def __eq__(self, other):
        print("compare", self.n, other.n)
        return self.n == other.n


a, b = Key(1), Key(2)
items = [a, b]
print(Key(2) in items, a in items)
print(items.index(b), items.count(Key(1)))
print(items == [a, Key(2)], items == [a], (b,) != (a,))
print({1: a} == {1: Key(1)}, [[a]] == [[Key(3)]])
items.remove(Key(2))
print(len(items))
