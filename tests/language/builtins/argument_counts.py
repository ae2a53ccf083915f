def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: len())
attempt(lambda: len(1))
attempt(lambda: len([], []))
attempt(lambda: abs())
attempt(lambda: abs("a"))
attempt(lambda: divmod(1))
attempt(lambda: repr())
attempt(lambda: isinstance(1))
attempt(lambda: sorted())
attempt(lambda: list(1, 2))
attempt(lambda: "a".upper(1))
attempt(lambda: [].pop(0, 1))
attempt(lambda: {}.get())
attempt(lambda: range(1, 2, 3, 4))
attempt(lambda: round(number=2.567, ndigits=1))
attempt(lambda: pow(base=2, exp=3))
attempt(lambda: str(object=1))
attempt(lambda: int(x=1))
