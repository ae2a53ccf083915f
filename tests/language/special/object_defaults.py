def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Base:
    def __repr__(self):
        return "base"


class Child(Base):
    def __str__(self):
        return "child of " + super().__str__()

    def __eq__(self, other):
        return super().__eq__(other)

    def __init__(self, *args):
        super().__init__(*args)


c = Child()
attempt(lambda: str(c))
attempt(lambda: c == c)
attempt(lambda: c != Child())
attempt(lambda: c.__eq__(1))
attempt(lambda: c.__lt__(c))
attempt(lambda: Child(1))
attempt(lambda: c.__format__(""))
