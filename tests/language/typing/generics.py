from typing import TYPE_CHECKING, Final, Generic, Literal, TypeVar, cast

T = TypeVar("T")
LIMIT: Final = 3
Mode = Literal["a", "b"]


class Box(Generic[T]):
    def __init__(self, value: T) -> None:
        self.value: T = value


print(Box(1).value, Box[int](2).value, cast(int, "unchanged"), TYPE_CHECKING, LIMIT)
