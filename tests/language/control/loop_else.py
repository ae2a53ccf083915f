for limit in (0, 2, 5):
    for n in range(limit):
        if n == 3:
            break
    else:
        print("for ended", limit)
    while limit:
        limit -= 1
        if limit == 3:
            break
        continue
    else:
        print("while ended")
for outer in range(3):
    for inner in ():
        pass
    else:
        break
print(outer)
