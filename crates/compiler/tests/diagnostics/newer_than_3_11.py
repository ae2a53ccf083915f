type Pair = tuple[int, int]


def first[T](items):
    return f"{items["a"]}"
