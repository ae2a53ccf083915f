from typing import Any, Callable, Dict, Iterable, Iterator, List, Optional, Set, Tuple, Union

Table = Dict[str, List[Tuple[int, ...]]]
Handler = Callable[[int, str], Optional[Union[int, Set[str]]]]


def rows(table: Table, keep: Optional[Handler] = None) -> Iterator[Any]:
    keys: Iterable[str] = sorted(table)
    for key in keys:
        yield from table[key]


print(list(rows({"b": [(1,)], "a": [(2, 3)]})))
