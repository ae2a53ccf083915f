import copy


class Single(type):
    def __call__(cls, *args, **keywords):
        if "only" not in cls.__dict__:
            cls.only = super().__call__(*args, **keywords)
        return cls.only


class Config(metaclass=Single):
    def __init__(self, level=0):
        self.level = level


print([Config(n).level for n in range(1, 4)], Config(level=9).level, type.__call__(Config, 5).level)


class Listing(type):
    shared = "of the metaclass"

    def __iter__(cls):
        return iter(cls.items)

    def __len__(cls):
        return len(cls.items)

    def __getitem__(cls, index):
        return cls.items[index]

    def __repr__(cls):
        return f"<listing {super().__repr__()[:6]} {cls.__name__}>"

    def __add__(cls, other):
        return [*cls, *other]

    def __lt__(cls, other):
        return len(cls) < len(other)

    def __enter__(cls):
        return "in"

    def __exit__(cls, *error):
        return True

    def __getattr__(cls, name):
        if name.startswith("_"):
            raise AttributeError(name)
        return name.upper()

    def __setattr__(cls, name, value):
        super().__setattr__(name, value * 2)

    @property
    def first(cls):
        return cls.items[0]

    @first.setter
    def first(cls, value):
        cls.items[0] = value

    def last(cls):
        return cls.items[-1]


class Ports(metaclass=Listing):
    items = ["b", "a"]
    first = "hidden"


class Nothing(metaclass=Listing):
    items = []


print(list(Ports), sorted(Ports), "a" in Ports, Ports[1], list(reversed(Ports)), "-".join(Ports), dict(zip(Ports, Ports)))
print(Ports, [Ports], f"{Ports} {Ports!r}", "%s" % Ports, bool(Nothing), Ports + Ports, sorted([Ports, Nothing]))
print(Ports == Ports, Ports != Nothing, Ports > Nothing, {Ports: 1}[Ports], set(Ports) == {"a", "b"}, max(Ports))
Ports.first, Ports.count = "c", 2
one, two = Ports
print(Ports.first, Ports().first, Ports.last(), Ports.count, Ports.other, Ports.shared, hasattr(Ports(), "shared"), one)
with Ports as entered:
    raise ValueError
print(entered, Ports | None, copy.deepcopy([Ports])[0] is Ports)


class Anything(type):
    def __instancecheck__(cls, value):
        return value == 1 or super().__instancecheck__(value)

    def __subclasscheck__(cls, other):
        return other in (int, "text", KeyError)


class One(Exception, metaclass=Anything):
    pass


print(isinstance(1, One), isinstance(2, (str, One)), isinstance(One(), One), issubclass(int, One), issubclass("text", One))
print(issubclass(One, One))
for error in One(), KeyError():
    try:
        raise error
    except One:
        print("one")
    except KeyError:
        print("key")


class Abstract(type):
    def __init__(cls, name, bases, namespace):
        marked = [name for name, it in namespace.items() if getattr(it, "__isabstractmethod__", False)]
        cls.__abstractmethods__ = frozenset(marked)


def abstract(function):
    function.__isabstractmethod__ = True
    return function


class Shape(metaclass=Abstract):
    area = property(abstract(lambda self: 0))
    make = classmethod(abstract(lambda cls: 0))
    plain = staticmethod(lambda: 0)


class Square(Shape):
    pass


try:
    Shape()
except TypeError as error:
    print(error, type(Square()).__name__)
