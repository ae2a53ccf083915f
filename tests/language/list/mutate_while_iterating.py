items = [1, 2, 3, 4, 5]
for n in items:
    items.remove(n)
print(items)
for n in items:
    if n < 20:
        items.append(n * 3)
print(items)
cursor = iter(items)
print(len(list(cursor)))
items.append(0)
print(list(cursor))
backwards = reversed(items)
items.clear()
print(list(backwards))
