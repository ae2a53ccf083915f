def note(value):
    print(value, end=" ")
    return value


table = {note(1): note(2), note(3): note(4)}
note(table)[note(1)] = note(5)
note(table)[note(3)] += note(6)
print({note("k"): note("v") for _ in [0]})
print(note(1) + note(2) * note(3) ** note(2))
print(note("abc")[note(0) : note(3) : note(2)])
print(dict(note([]), b=note(2), a=note(1)))
