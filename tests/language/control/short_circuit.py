def note(value):
    print("saw", repr(value), end="; ")
    return value


print(note(0) or note("") or note([]))
print(note(1) and note(None) and note(2))
print(note(0) and note(1) or note(3))
print(not note(0) and not note([1]))
print(note("a") if note(0) else note("b") if note(1) else note("c"))
print(note(1) < note(2) < note(2) < note(9))
print(1 in [1] in [[1]], 1 < 2 == True, None is None is not True)
