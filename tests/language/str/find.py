def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


text = "héllo héllo"
for part in ("l", "é", "", "z", "llo"):
    print(text.find(part), text.rfind(part), text.count(part), part in text)
    print(text.find(part, 4), text.rfind(part, 0, -3), text.count(part, -4, None))
    print(text.find(part, 11), text.find(part, 12), text.count(part, 5, 2))
attempt(lambda: text.index("z"))
attempt(lambda: text.rindex("é"))
attempt(lambda: text.find(1))
attempt(lambda: 1 in text)
attempt(lambda: "aaaa".count("aa"))
