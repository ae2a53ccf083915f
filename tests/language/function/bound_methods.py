def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class C:
    def who(self, extra=0):
        return type(self).__name__, extra


c = C()
method = c.who
items = []
push = items.append
push(1)
print(method(1), C.who(c), C.who(5), items, method == c.who, method == C().who)
print(list(map(str.upper, "ab")), list.pop(items), dict.get({1: 2}, 1), method.__self__ is c)
attempt(lambda: C.who())
attempt(lambda: str.upper(1))
attempt(lambda: list.append((), 1))
