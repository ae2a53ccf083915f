values = (1, 1.5, "a", b"a", [1], (1,), None)


def outcome(action, a, b):
    try:
        return repr(action(a, b))
    except TypeError:
        return "-"


for action in (lambda a, b: a + b, lambda a, b: a * b, lambda a, b: a < b, lambda a, b: a in b):
    for a in values:
        print(*[outcome(action, a, b) for b in values])
