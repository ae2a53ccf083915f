def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def f(a: int, *b: str, c: "Later" = 1, **d: list[int]) -> dict[str, int] | None:
    local: int
    other: float = "not a float"
    return other


count: int = 3
declared: str


class C:
    x: int
    y: int = 2


print(f(1), count, C.y, hasattr(C, "x"))
attempt(lambda: declared)
