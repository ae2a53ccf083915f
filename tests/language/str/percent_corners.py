def attempt(function, *arguments, **keywords):
    try:
        return function(*arguments, **keywords)
    except Exception as error:
        return type(error).__name__


class Index:
    def __index__(self):
        return 65

    def __repr__(self):
        return "Index()"


class Named(int):
    def __str__(self):
        return "named"


VALUES = [-5, True, 10**20, -1.5, float("inf"), "é", b"x", (), (1,), {"a": 1}, Index(), Named(3)]
for template in ["%#08.3x", "%+ -6d|", "%07.1f", "%3c", "%.2s", "%a", "%(a)s", "%s %(a)s", "%", "", "%5%"]:
    print([attempt(template.__mod__, value) for value in VALUES])
    print([attempt(template.encode().__mod__, value) for value in VALUES])
