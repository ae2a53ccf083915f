def work():
    size = 0
    for i in range(200_000):
        size += len(f"{i:>8} {i / 7:.2f} {'name'!r}") + len("%d %s" % (i, "x"))
        size += len("{} of {}".format(i, 10)[2:].strip())
    return size


print(work())
