def giving(value):
    return value
    yield


for value in (None, 1, (1, 2), (), StopIteration(3)):
    g = giving(value)
    for _ in range(2):
        try:
            next(g)
        except StopIteration as stop:
            print(repr(stop.value), stop.args)
