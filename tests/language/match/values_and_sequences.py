from collections import deque


def describe(value):
    match value:
        case None | True:
            return "singleton"
        case 0 | -1 | 2.5 | "text" | b"bytes" as literal:
            return f"literal {literal!r}"
        case []:
            return "empty"
        case [x] | [_, _, _, [x]]:
            return f"one {x}"
        case (a, b) if a == b:
            return "twins"
        case [first, *middle, (1 | 2) as last]:
            return f"{first} {middle} {last}"
        case [_, *_]:
            return "sequence"
        case _:
            return "other"


for each in [None, True, False, 1, -1, 2.5, "text", "ab", b"bytes", (), [7], [0, 0, 0, (8,)]]:
    print(describe(each))
for each in [(3, 3), (3, 2), range(5, 0, -1), deque([4]), [5, 6], {1}, iter([])]:
    print(describe(each))
