def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for text in ("", " ", " a  b\tc\n", "a,b,,c,", "a\x1fb\xa0c"):
    print(text.split(), text.split(","), text.split(None, 1), text.split(",", 2))
    print(text.rsplit(None, 1), text.rsplit(",", 1), text.split(maxsplit=0))
attempt(lambda: "aaa".split("aa"))
attempt(lambda: "aaa".rsplit("aa"))
attempt(lambda: "a".split(""))
attempt(lambda: "a".split(1))
attempt(lambda: "a-b-c".split(sep="-", maxsplit=-1))
