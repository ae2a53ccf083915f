for i in range(3):
    i *= 10
    print(i)
print("after", i)
limit = 3
for i in range(limit):
    limit += 1


class Box:
    pass


box, seen = Box(), {}
for box.key, seen[box.key] in ("ab", "cd"):
    pass
print(limit, box.key, seen)
