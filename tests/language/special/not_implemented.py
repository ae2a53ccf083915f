def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class A:
    def __add__(self, other):
        print("A.add")
        return NotImplemented

    def __radd__(self, other):
        print("A.radd")
        return NotImplemented


class B:
    def __radd__(self, other):
        return "B.radd"


attempt(lambda: A() + B())
attempt(lambda: A() + A())
attempt(lambda: A() + 1)
attempt(lambda: 1 + A())
attempt(lambda: B() + A())
attempt(lambda: "s" + B())
attempt(lambda: -A())
attempt(lambda: NotImplemented)
