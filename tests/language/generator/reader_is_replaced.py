def total():
    return sum(n for n in range(3))


print(total())
globals()["sum"] = lambda items: type(items).__name__
print(total())
