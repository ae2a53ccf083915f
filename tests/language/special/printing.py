def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class R:
    def __repr__(self):
        return "<é>"


class S(R):
    def __str__(self):
        return "str"


class Wrong:
    def __repr__(self):
        return 1


for x in (R(), S()):
    print(x, [x], (x,), {"k": [x]}, {x}, {x: 1}.keys(), ascii(x))
    print(f"{x} {x!r} {x!s:>5}", "%s %r" % (x, x), "{0} {0!r}".format(x), repr(ValueError(x)), ValueError(x))
attempt(lambda: repr([Wrong()]))
attempt(lambda: str(Wrong()))
attempt(lambda: format(S(), ">5"))
