def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


items = [1, 2]
for index in (0, -1, 99, -99):
    items.insert(index, index)
print(items)
print(items.pop(), items.pop(0), items.pop(-2), items)
items.extend(items)
print(items.count(0), items.index(2, 3), items.index(1, -3, 99), items.remove(0), items.reverse(), items)
attempt(lambda: items.index(2, 1, 2))
attempt(lambda: items.remove("x"))
attempt(lambda: items.pop(9))
attempt(lambda: [].pop())
attempt(lambda: items.extend(1))
attempt(lambda: items.append())
attempt(lambda: (items.copy(), items.clear(), items))
