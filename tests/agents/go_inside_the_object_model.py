from waypoint import here, travel


def main():
    class Roaming(type):
        @classmethod
        def __prepare__(mcs, name, bases):
            travel("depot-1")
            return {"prepared_at": here()}

        def __new__(mcs, name, bases, namespace):
            travel("depot-2")
            return super().__new__(mcs, name, bases, {**namespace, "made_at": here()})

        def __call__(cls):
            travel("depot-3")
            return super().__call__()

        def __instancecheck__(cls, value):
            travel(value)
            return True

    class Left:
        def route(self):
            travel("depot-1")
            return [here(), *super().route()]

    class Right:
        def route(self):
            travel("depot-2")
            return [here()]

    class Both(Left, Right, metaclass=Roaming):
        def __getattribute__(self, name):
            if name.startswith("depot"):
                travel(name)
                return here()
            return super().__getattribute__(name)

    both = Both()
    print(Both.prepared_at, Both.made_at, here())
    print(both.route(), getattr(both, "depot-3"))
    print(isinstance("depot-1", Both), here(), [each.__name__ for each in Both.__mro__])
