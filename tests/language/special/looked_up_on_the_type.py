def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class C:
    def __len__(self):
        return 1

    def __getattr__(self, name):
        return lambda *args: "fallback"


c = C()
c.__len__ = lambda: 2
c.__call__ = lambda: 3
attempt(lambda: len(c))
attempt(lambda: c.__len__())
attempt(lambda: c())
attempt(lambda: c + 1)
attempt(lambda: c.__add__(1))
attempt(lambda: len(C))
attempt(lambda: iter(c))
