print({100, 3, 17, 8, 64, 9, 1000}, {8, 0}, {0, 8, 16}, set([8, 0, 16]), {*range(30, 36), -1, *{64: 0, 32: 0}})
print([n for n in {33, 1, 17, 9, 25}], {(2, 1), (1, 2), (0, 0.5)}, {2.5, 1e30, -7, True, 2**70, 1j})

numbers = set(range(0, 200, 16))
print(numbers, numbers.copy(), numbers.pop(), numbers.pop())
numbers.discard(64)
numbers.add(96 + 128)
numbers -= {16, 48, 80, 112, 144, 176, 160}
print(numbers, numbers.pop())
numbers.clear()
numbers.update([1, 2, 7])
print(numbers.pop())

left, right = {40, 8, 24, 3, 72}, frozenset([72, 11, 8, 19])
print(left | right, left & right, left - right, left ^ right, right.union([35], left), left.intersection([72, 40, 8]))
keys = dict.fromkeys([48, 16, 32, 5, 21])
print(set(keys), keys.keys() | left, keys.keys() & {16, 48}, keys.keys() - {5}, keys.keys() ^ right)


class Cents:
    def __init__(self, amount):
        self.amount = amount

    def __hash__(self):
        return hash(self.amount)

    def __eq__(self, other):
        return self.amount == getattr(other, "amount", other)

    def __repr__(self):
        return f"{self.amount}c"


prices = {Cents(amount) for amount in (99, 250, 18, 1, 35)}
print(prices, prices | {Cents(3), 67}, prices - {Cents(18)}, prices ^ {1, 9})
mixed = {9, "a", 1, 2}
print(mixed - {"a", 9}, sorted(mixed, key=str))
