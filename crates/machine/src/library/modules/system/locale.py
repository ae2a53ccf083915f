"""`locale`. The only locale is "C"."""

LC_CTYPE, LC_NUMERIC, LC_TIME, LC_COLLATE, LC_MONETARY, LC_MESSAGES, LC_ALL = range(7)
__getattr__ = _stub_getattr("locale")


class Error(Exception):
    pass


def getlocale(category=LC_CTYPE):
    return None, None


def getdefaultlocale(envvars=None):
    return None, None


def setlocale(category, locale=None):
    if locale not in (None, "C", "POSIX", (None, None)):
        _unsupported("a locale other than \"C\", which needs the host,")
    return "C"


def getpreferredencoding(do_setlocale=True):
    return "utf-8"


getencoding = getpreferredencoding


CHAR_MAX = 127


def localeconv() -> dict:
    """Those of the locale "C"."""
    texts = "int_curr_symbol currency_symbol mon_decimal_point mon_thousands_sep mon_grouping positive_sign negative_sign"
    numbers = "int_frac_digits frac_digits p_cs_precedes p_sep_by_space n_cs_precedes n_sep_by_space p_sign_posn n_sign_posn"
    plain = dict(mon_grouping=[], decimal_point=".", thousands_sep="", grouping=[])
    return dict.fromkeys(texts.split(), "") | dict.fromkeys(numbers.split(), CHAR_MAX) | plain


def normalize(localename: str) -> str:
    import _cpython_locale

    return _cpython_locale.normalize(localename)


def strxfrm(string: str, /) -> str:
    if "\0" in str.__str__(string):
        raise ValueError("embedded null character")
    return str.__str__(string)


def strcoll(first: str, second: str, /) -> int:
    first, second = strxfrm(first), strxfrm(second)
    return (first > second) - (first < second)
