import collections
import typing as t
from collections.abc import Callable, Iterable, Mapping
from dataclasses import KW_ONLY, InitVar, dataclass, field, fields
from typing import ClassVar, NamedTuple, NotRequired, Optional, TypedDict


def noted(text):
    print("evaluating", text)
    return text


def make(local):
    class Plain:
        Alias = int
        first: noted("annotation") = noted("value")
        second: Alias
        third: "Later"
        fourth: local
        __private: list[int] | None
        (hidden): noted("not stored")

        def method(self):
            unused: undefined = 1

    return Plain


print(make(float).__annotations__)
try:
    class Early:
        other: Undefined
except NameError as error:
    print(error)

T = t.TypeVar("T")


@dataclass
class Order:
    count: int
    seed: InitVar[int]
    rate: ClassVar[float] = 1.0
    quoted: "ClassVar[int]" = 2
    bare: ClassVar = 3
    _: KW_ONLY
    parent: Optional["Order"] = None
    lines: dict[str, list[int]] = field(default_factory=dict)


print([(each.name, each.type) for each in fields(Order)], Order(1, 2))


class Row(NamedTuple):
    sku: str
    note: "str" = ""
    nothing: None = None


class Base(TypedDict):
    sku: "str"


class More(Base):
    count: NotRequired[int]


print(Row.__annotations__, More.__annotations__, sorted(More.__required_keys__))


class Everyday:
    a: Callable[[int, str], None] | None
    b: Mapping[str, Iterable[T]] | t.Sequence[int]
    c: collections.deque[int] | collections.Counter[str] | collections.defaultdict[str, int]
    d: collections.OrderedDict[str, t.Any] | collections.ChainMap[str, int]
    e: t.Callable[..., t.Awaitable[T]] | t.Literal["a", 1] | None
    f: t.Annotated[int, {"unit": "kg"}]
    g: type[Order] | tuple[int, ...] | frozenset[str] | t.Type["Order"]
    h: t.Final[t.Dict[str, t.Tuple[()]]]
    i: t.Union[Callable[[int], int], list[T], Iterable, None]
    j: t.DefaultDict[str, t.Deque[t.Self]] | T | t.Any
    k: Optional[Callable[[], Row]]
    l: None | Callable | Base


print(len(Everyday.__annotations__))
