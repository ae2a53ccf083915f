from dataclasses import dataclass


class Watched:
    kind = "plain"

    def __init__(self):
        self.size = 1

    def __getattribute__(self, name):
        print("get", name)
        if name == "refused":
            raise AttributeError(name)
        return super().__getattribute__(name)

    def __len__(self):
        return 3

    def method(self):
        return self.size

    @property
    def double(self):
        return 2 * self.size


class Forgiving(Watched):
    def __getattr__(self, name):
        return "no " + name


for each in Watched(), Forgiving():
    for _ in range(2):
        each.size += 1
        print(each.kind, each.method(), each.double, len(each))
    print(hasattr(each, "refused"), getattr(each, "absent", None), object.__getattribute__(each, "size"))


class Proxy:
    def __init__(self, target):
        self.target = target

    def __getattribute__(self, name):
        return getattr(object.__getattribute__(self, "target"), name)


proxy = Proxy([3])
proxy.append(4)
print(proxy.count(4), isinstance(proxy, list), isinstance(proxy, (str, Proxy)), isinstance(proxy, str), type(proxy).__name__)


class Poser:
    __class__ = property(lambda self: int)


print(isinstance(Poser(), int), type(Poser()).__name__, Poser.__class__)


class Meta(type):
    def __getattribute__(cls, name):
        return "secret" if name == "hidden" else type.__getattribute__(cls, name)


class Guarded(metaclass=Meta):
    hidden = 1


print(Guarded.hidden, Guarded().hidden, Guarded.__name__)


@dataclass
class Late:
    value: int


late = Late(1)
for _ in range(2):
    print(late.value, late, late == Late(2))
    Late.__getattribute__ = lambda self, name: 5 if name == "value" else object.__getattribute__(self, name)


class Items(dict):
    def __getattribute__(self, name):
        return self[name] if name in self else dict.__getattribute__(self, name)


print(Items(keys=1).keys, list(Items(a=1).keys()))
