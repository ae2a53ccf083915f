"""`locale`. The only locale is "C"."""

LC_CTYPE, LC_NUMERIC, LC_TIME, LC_COLLATE, LC_MONETARY, LC_MESSAGES, LC_ALL = range(7)
__getattr__ = _stub_getattr("locale")


class Error(Exception):
    pass


def getlocale(category=LC_CTYPE):
    return None, None


def setlocale(category, locale=None):
    if locale not in (None, "C", "POSIX", (None, None)):
        _unsupported("a locale other than \"C\", which needs the host,")
    return "C"


def getpreferredencoding(do_setlocale=True):
    return "utf-8"


getencoding = getpreferredencoding
