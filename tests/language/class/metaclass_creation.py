class Recording(dict):
    def __setitem__(self, name, value):
        print("set", name)
        super().__setitem__(name, value)

    def __missing__(self, name):
        if name == "injected":
            return 7
        raise KeyError(name)


class Meta(type):
    @classmethod
    def __prepare__(mcs, name, bases, **keywords):
        print("prepare", name, keywords, super().__prepare__(name, bases))
        return Recording()

    def __new__(mcs, name, bases, namespace, flavour=None, **keywords):
        print("new", type(namespace).__name__, list(namespace))
        return super().__new__(mcs, name, bases, namespace, **keywords)

    def __init__(cls, name, bases, namespace, **keywords):
        super().__init__(name, bases, namespace)
        cls.options = keywords


class Base(metaclass=Meta, flavour="plain"):
    """Text."""

    size = injected + len("ab")
    gone = 1
    del gone

    def __init_subclass__(cls, **keywords):
        print("subclass", cls.__name__, keywords)

    def me(self):
        return __class__


class Child(Base, colour="red"):
    pass


print(type(Child).__name__, Child.__class__ is Meta, Child.size, Child.options, Child().me() is Base)
print(isinstance(Child, Meta), isinstance(Child, type), issubclass(Meta, type), type(Meta), list(vars(Child)))
made = type("Made", (Base,), {"x": 1}, colour="blue")
print(type(made) is Meta, made.options, made.__module__ == __name__, Meta("Direct", (), {}).__module__ == __name__)


class Other(type):
    pass


class Both(Meta, Other):
    pass


try:
    class Clash(Base, metaclass=Other):
        pass
except TypeError as error:
    print(str(error)[:18])


class Joined(Other("Second", (), {}), Base, metaclass=Both):
    pass


class NotAClass(int, metaclass=lambda name, bases, namespace, **keywords: (name, bases, keywords), a=1):
    pass


print(NotAClass)


class Forgetful(type):
    def __new__(mcs, name, bases, namespace):
        return super().__new__(mcs, name, bases, {})


try:
    class Lost(metaclass=Forgetful):
        def method(self):
            return super()
except RuntimeError:
    print("no cell")


class Entries:
    def __mro_entries__(self, bases):
        return (dict, Entries)


class Resolved(Entries()):
    pass


print(Resolved.__bases__ == (dict, Entries), type(Resolved.__orig_bases__[0]).__name__)
