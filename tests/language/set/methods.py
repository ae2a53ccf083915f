def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


s = set("abc")
print(sorted(s.union("d", ["e"])), sorted(s.intersection("abx", "bx")), sorted(s.difference("a", "b")))
print(sorted(s.symmetric_difference("cdd")), s.issubset("abcd"), s.issuperset(""), s.isdisjoint("xa"))
print(s.add("a"), s.discard("z"), s.remove("a"), sorted(s), s.union() is s)
attempt(lambda: s.remove("z"))
attempt(lambda: set().pop())
attempt(lambda: {5}.pop())
attempt(lambda: s.add([]))
attempt(lambda: (sorted(s.copy()), s.clear(), s))
