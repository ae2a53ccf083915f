def nest(depth, leaf):
    value = [leaf]
    for level in range(depth):
        value = [value] if level % 3 else {"k": (value,)}
    return value


a, b = nest(60, 1), nest(60, 2)
print(a == nest(60, 1.0), a == b, len(repr(a)), repr(b)[130:190])
key = ()
for _ in range(60):
    key = (key,)
print({key: "deep"}[(key[0],)], key < (key,))
