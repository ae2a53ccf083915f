def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for text in ("", "a", "ab", "-1", "+é"):
    for width in (-1, 3, 4, 5):
        print(text.center(width, "*"), text.ljust(width, "·"), repr(text.rjust(width)), text.zfill(width))
attempt(lambda: "a".center(3, "ab"))
attempt(lambda: "a".ljust("3"))
attempt(lambda: "a\tbc\td\n\te".expandtabs(4))
attempt(lambda: "\ta".expandtabs())
attempt(lambda: "a\tb".expandtabs(0))
