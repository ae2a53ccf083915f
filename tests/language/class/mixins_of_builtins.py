from collections import OrderedDict, namedtuple
from collections.abc import Iterable, Mapping, MutableMapping, MutableSet, Sequence, Sized
from dataclasses import dataclass, fields
from typing import Generic, Protocol, TypeVar, runtime_checkable


class Loud:
    def __init__(self, *args):
        print("Loud.__init__")
        super().__init__(*args)

    def __repr__(self):
        return "loud " + super().__repr__()[:1]

    def __len__(self):
        return 99

    def __eq__(self, other):
        return True

    def get(self, key):
        return "mine"

    def extra(self):
        return super().__repr__()[:1], hasattr(super(), "keys")


class Before(Loud, dict):
    pass


class After(dict, Loud):
    pass


for cls in Before, After:
    made = cls({"a": 1})
    print(made, len(made), made.get("a"), made == 3, made.extra(), made["a"], cls.__base__)


class Number(int, Loud):
    pass


print(Number(), Number() + 1, len(Number()), {Number(): 1}[0])


class Ours(Exception):
    pass


class Missing(Ours, KeyError, AttributeError):
    pass


class Bad(ValueError, TypeError):
    pass


class Closed(OSError, ValueError):
    pass


class Tagged:
    def __str__(self):
        return "tagged"


class First(Tagged, ValueError):
    pass


class Last(ValueError, Tagged):
    pass


for error in Missing("k"), Bad("k"), Closed(2, "k"), First("k"), Last("k"):
    caught = []
    for handler in Ours, LookupError, AttributeError, ValueError, TypeError, OSError:
        try:
            raise error
        except handler:
            caught.append(handler.__name__)
        except Exception:
            pass
    print(repr(error), error, caught)


class Record(dict):
    def __getattr__(self, name):
        raise Missing(name)


print(hasattr(Record(), "x"), Closed(2, "k").errno)


class Both(MutableSet, Sequence):
    def __init__(self, items=()):
        self.items = list(items)

    def __len__(self):
        return len(self.items)

    def __getitem__(self, index):
        return self.items[index]

    def add(self, item):
        self.items.append(item)

    def discard(self, item):
        self.items.remove(item)


both = Both("ab")
both |= Both("c")
print(list(reversed(both)), "a" in both, [isinstance(both, it) for it in (MutableSet, Sequence, Mapping)])


class Half(Sized, Iterable):
    def __len__(self):
        return 0


try:
    Half()
except TypeError as error:
    print(error)


class Table(dict, MutableMapping):
    pass


class Ordered(Tagged, OrderedDict):
    pass


class Point(Tagged, namedtuple("Point", "x y")):
    pass


print(Table(a=1), str(Ordered(a=1)), Ordered(a=1)["a"], Point(1, 2), Point(1, 2).y)


@dataclass
class Named:
    name: str = "n"


@dataclass
class Weighed:
    tons: int = 1


@dataclass
class Parcel(Named, Weighed):
    paid: bool = False


print(Parcel(), [each.name for each in fields(Parcel)])
T = TypeVar("T")


class Box(Generic[T]):
    pass


class Crate(Generic[T], Box[T]):
    pass


class Stack(list, Generic[T]):
    pass


@runtime_checkable
class HasName(Protocol):
    name: str


@runtime_checkable
class HasBoth(HasName, Protocol):
    tons: int


class Declared(HasName, Weighed):
    pass


print([each.__name__ for each in Crate.__mro__], Stack([1]), Declared(4).tons)
print(isinstance(Parcel(), HasBoth), isinstance(Weighed(), HasBoth))
for cls in object, int, str, dict:
    print([name in cls.__dict__ for name in ("__new__", "__init__", "__str__", "__repr__", "keys", "other")])
print(int.__dict__["__repr__"](7), vars(str).get("other"), Before.__reduce_ex__ is object.__reduce_ex__)
print(int.__str__ is object.__str__, str.__str__ is object.__str__, int.__str__(7), None.__doc__)
