def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


table = str.maketrans("abc", "xyz", "d")
print(table)
print("abcdef".translate(table))
print("abc".translate({97: "AA", 98: None, 99: 0x65E5}))
print(str.maketrans({"a": "1", 98: None}))
attempt(lambda: str.maketrans("ab", "c"))
attempt(lambda: "a".translate({97: 1.5}))
