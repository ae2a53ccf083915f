def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class C:
    shared = []
    count = 0


a, b = C(), C()
a.count += 1
a.shared.append(1)
print(a.count, b.count, b.shared)
del a.count
print(a.count)
attempt(lambda: a.missing)
attempt(lambda: C.missing)
attempt(lambda: delattr(a, "count"))
attempt(lambda: C(1))
attempt(lambda: setattr(object(), "x", 1))
attempt(lambda: setattr([], "x", 1))
attempt(lambda: setattr(int, "x", 1))
