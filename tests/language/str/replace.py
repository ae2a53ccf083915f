def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for count in (-1, 0, 1, 2, 9):
    print("banana".replace("an", "AN", count), "aé".replace("", "-", count))
attempt(lambda: "".replace("", "x"))
attempt(lambda: "aaa".replace("aa", "a"))
attempt(lambda: "abc".replace("b", ""))
attempt(lambda: "abc".replace("b", 1))
attempt(lambda: "abc".replace("b"))
