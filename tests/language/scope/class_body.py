x = "module"


def build():
    x = "function"
    y = "enclosing"

    class C:
        before = x
        x = "class"
        seen = y
        listed = [x for _ in range(1)]
        iterated = [c for c in x]

        def method(self):
            return x

    return C


C = build()
print(C.before, C.x, C.seen, C.listed, C.iterated, C().method())
