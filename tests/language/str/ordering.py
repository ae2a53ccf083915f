def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


words = ["b", "", "B", "ab", "a", "é", "\uffff", "😀", "a\0"]
print(ascii(sorted(words)), ascii(max(words)))
print("a" < "b" <= "b" != "c", "10" < "9", "a" == b"a")
attempt(lambda: "a" < 1)
attempt(lambda: "a" + 1)
attempt(lambda: "ab" * -1)
attempt(lambda: 2 * "ab")
attempt(lambda: "a" * 2.0)
attempt(lambda: -"a")
