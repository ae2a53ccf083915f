import inspect
from abc import ABC, abstractmethod
from collections.abc import Hashable, Sequence, Sized
from functools import singledispatch


class Carrier(ABC):
    @abstractmethod
    def quote(self, weight: float, /, *extras: str, fast: bool = False) -> "Price": ...


class Ship(Carrier):
    pass


class Lorry:
    pass


print(isinstance(Lorry(), Carrier), Ship.register(Lorry), isinstance(Lorry(), Carrier), Carrier.__subclasses__())
print(Carrier.quote.__annotations__, inspect.signature(Carrier.quote), isinstance([], Hashable), issubclass(dict, Sized))


@singledispatch
def kind(value):
    return "other"


kind.register(Sequence, lambda value: "sequence")
print(kind(()), kind(1))
