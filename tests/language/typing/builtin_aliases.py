from __future__ import annotations

Row = dict[str, list[int]]
Maybe = int | None


class Node:
    def link(self, other: Node | Undefined) -> Node:
        return other


print(Node().link(1), Row, Maybe, list[int]())
print(isinstance(1, int | str), isinstance(None, Maybe), isinstance(1.5, Maybe))
