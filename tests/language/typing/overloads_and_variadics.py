from typing import Generic, NamedTuple, TypeVar, TypeVarTuple, get_overloads, overload

T, Ts = TypeVar("T"), TypeVarTuple("Ts")


class Pair(NamedTuple, Generic[T]):
    first: T


class Row(Generic[*Ts]):
    pass


@overload
def weigh(load: int) -> int: ...
@overload
def weigh(load: str) -> str: ...
def weigh(load):
    return load


print(Pair[int](1), Row[int, str].__args__, len(get_overloads(weigh)))
