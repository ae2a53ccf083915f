import typing as t
from collections.abc import Callable, Iterable, Mapping, Sequence


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


T = t.TypeVar("T")
UserId = t.NewType("UserId", int)
print(t.List[int], t.Dict[str, t.Any], t.Optional["Node"], t.Union[int, str, None], t.Union[int, int], t.Tuple[int, ...])
print(t.Callable[[int], None], t.Literal["a", 1], int | t.List[T], t.List[T][str], UserId, UserId(1), Sequence[int] | None)
print(t.Union[int, str] == t.Union[str, int], t.get_args(dict[str, int]), t.get_origin(t.List[int]), list[int] | None)
for value in [], "a", {}, len, 1:
    print([isinstance(value, kind) for kind in (Callable, Iterable, Mapping, Sequence, t.List, t.Optional[int])])
attempt(lambda: isinstance([], t.List[int]))
attempt(lambda: isinstance([], list[int]))
attempt(lambda: t.List())


@t.runtime_checkable
class Closes(t.Protocol):
    def close(self): ...


class Reads(t.Protocol[T]):
    def read(self) -> T: ...


class File(Reads[int]):
    def close(self): ...


class Row(t.TypedDict, total=False):
    sku: str


class Stack(t.List[int]):
    pass


print(isinstance(File(), Closes), isinstance(1, Closes), Row(sku=1), Stack([1]), issubclass(File, t.Generic))
attempt(lambda: isinstance(1, Reads))
attempt(lambda: isinstance({}, Row))
attempt(lambda: Reads())
