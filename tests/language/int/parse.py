def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for text in [
    "12",
    " -7\n",
    "+0",
    "007",
    "1_000",
    "1__0",
    "_1",
    "1_",
    "",
    "-",
    "- 1",
    "1.0",
    "0x10",
    "9" * 25,
]:
    attempt(lambda: int(text))
attempt(lambda: int(b"42"))
attempt(lambda: int(None))
attempt(lambda: int([]))
attempt(lambda: int())
