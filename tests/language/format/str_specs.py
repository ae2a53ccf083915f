def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for spec in ("", "s", "5", ">5", "^6", "é^7", ".2", "5.1", ".0", "05", "<<4", "d", "+", "=5", ",", "#"):
    attempt(lambda: format("aßc", spec))
attempt(lambda: format(None))
attempt(lambda: format(None, "5"))
attempt(lambda: format([1], ""))
attempt(lambda: format([1], "s"))
attempt(lambda: format(1, 2))
