def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for text in ("", "\n", "a\nb", "a\r\nb\r", "a\n\rb\n\n", "a\vb\fc\x1cd\x85e\u2028f"):
    print(text.splitlines())
    print(text.splitlines(True))
print("a\nb".splitlines(keepends=True))
attempt(lambda: "a".splitlines(1, 2))
