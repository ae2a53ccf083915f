class Clearing:
    def __eq__(self, other):
        items.clear()
        return False

    def __repr__(self):
        items.pop()
        return "shrinks"


items = [Clearing(), 1, 2]
print(2 in items, items)
items = [Clearing(), 1, 2]
print(items)
items = [3, 2, 1]
print(max(items, key=lambda n: items.pop()), items)
