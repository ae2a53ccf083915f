x = "global"


def fresh_cells():
    runs = [[lambda: i for i in range(n)] for n in (1, 2, 3)]
    return [[f() for f in run] for run in runs]


def shadows(x):
    return [x for x in x], x, [[x for x in x] for x in [x]], [lambda: x for _ in "a"][0]()


def interrupted():
    for attempt in range(2):
        try:
            [1 / 0 for a in [1] for b in ([b] if attempt else [2])]
        except ZeroDivisionError:
            print("division")
        except UnboundLocalError:
            print("unbound")


def walrus():
    kept = [w for w in range(3) if (seen := w)]
    lazy = ((last := v) for v in kept)
    return list(lazy), last, seen


def outer():
    x = y = "function"

    class Inner:
        before = x, y
        x = "class"
        seen = [x for _ in "a"], [c for c in x], (lambda: x)()
        del x
        after = x

    return Inner.before, Inner.seen, Inner.after


print(fresh_cells(), shadows("ab"), walrus(), outer(), sep="\n")
interrupted()
print([lambda: 0 for _ in "a"][0].__qualname__)
