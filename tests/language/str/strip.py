def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for text in ("", "  a b \n", "xxayx", "xyx", "\u2003é\x1c"):
    print([text.strip(), text.lstrip(), text.rstrip(None)])
    print(
        [
            text.strip("xy"),
            text.lstrip("x"),
            text.rstrip(""),
            text.removeprefix("xx"),
            text.removesuffix("yx"),
        ]
    )
attempt(lambda: "a".strip(1))
attempt(lambda: "abc".removesuffix(""))
