def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class C:
    pass


c = C()
setattr(c, "any name", 1)
attempt(lambda: getattr(c, "any name"))
attempt(lambda: getattr(c, "x", None))
attempt(lambda: getattr(c, "x"))
attempt(lambda: getattr(c, 1))
attempt(lambda: getattr("a", "upper")())
attempt(lambda: hasattr({}, "keys"))
attempt(lambda: hasattr(None, "x"))
attempt(lambda: delattr(c, "any name"))
attempt(lambda: hasattr(c, "any name"))
attempt(lambda: None.x)
