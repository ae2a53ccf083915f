def names(cls):
    return [each.__name__ for each in cls.__mro__]


def fails(make):
    try:
        make()
    except TypeError:
        return True
    return False


class Root:
    def __init__(self, **rest):
        super().__init__(**rest)

    def describe(self):
        return ["root"]

    @classmethod
    def kinds(cls):
        return [cls.__name__]


class Cold(Root):
    def __init__(self, degrees, **rest):
        super().__init__(**rest)
        self.degrees = degrees

    def describe(self):
        return ["cold", *super().describe()]

    @classmethod
    def kinds(cls):
        return ["cold", *super().kinds()]


class Heavy(Root):
    limit = 9

    def __init__(self, tons, **rest):
        super().__init__(**rest)
        self.tons = tons

    def describe(self):
        return ["heavy", *super().describe()]

    def __len__(self):
        return self.tons


class Load(Cold, Heavy):
    pass


class Urgent(Load):
    pass


load = Urgent(degrees=-4, tons=3)
print(names(Urgent), Load.__bases__ == (Cold, Heavy), Load.__base__ is Cold, Urgent.__bases__ == (Load,))
print(load.describe(), vars(load), len(load), Urgent.kinds(), super(Cold, load).describe())
print(isinstance(load, Heavy), issubclass(Urgent, Heavy), issubclass(Cold, Heavy), "limit" in dir(load))
Heavy.limit = 10
print(load.limit)
print(fails(lambda: type("X", (Root, Cold), {})), fails(lambda: type("X", (Cold, Cold), {})))
print(fails(lambda: type("X", (int, str), {})), fails(lambda: type("X", (dict, ValueError), {})))

# The example from the paper on C3.
A, B, C, D, E = [type(name, (), {}) for name in "ABCDE"]
K1, K2, K3 = type("K1", (A, B, C), {}), type("K2", (D, B, E), {}), type("K3", (D, A), {})


class Z(*[K1, K2, K3]):
    pass


print(names(Z))


class Slim:
    __slots__ = ("a",)


class Other:
    __slots__ = ("b",)


class Empty:
    __slots__ = ()


class Closed(Empty, Slim):
    __slots__ = ()


class Open(Slim, A):
    __slots__ = ()


print(fails(lambda: type("X", (Slim, Other), {})), Closed.__base__.__name__)
print(hasattr(Closed(), "__dict__"), hasattr(Open(), "__dict__"))
