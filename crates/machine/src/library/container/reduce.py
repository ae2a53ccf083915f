# The twins of `sum`, `min`, `max`, `any` and `all`. One named `…_resume` takes over in the middle,
# from a native that has already drawn `item` from the iterator.


def _sum(iterable, total):
    for item in iterable:
        total = total + item
    return total


def _sum_resume(iterator, total, item):
    return _sum(iterator, total + item)


def _min(iterable, key, default):
    best = best_rank = _EXHAUSTED
    for item in iterable:
        rank = item if key is None else key(item)
        if best is _EXHAUSTED or rank < best_rank:
            best = item
            best_rank = rank
    return _default_extreme(default, "min") if best is _EXHAUSTED else best


def _max(iterable, key, default):
    best = best_rank = _EXHAUSTED
    for item in iterable:
        rank = item if key is None else key(item)
        if best is _EXHAUSTED or rank > best_rank:
            best = item
            best_rank = rank
    return _default_extreme(default, "max") if best is _EXHAUSTED else best


def _default_extreme(default, name):
    if default is _EXHAUSTED:
        raise ValueError(f"{name}() arg is an empty sequence")
    return default


def _min_resume(iterator, best, item):
    if item < best:
        best = item
    for item in iterator:
        if item < best:
            best = item
    return best


def _max_resume(iterator, best, item):
    if item > best:
        best = item
    for item in iterator:
        if item > best:
            best = item
    return best


def _any(iterable):
    for item in iterable:
        if item:
            return True
    return False


def _any_resume(iterator, item):
    return True if item else _any(iterator)


def _all(iterable):
    for item in iterable:
        if not item:
            return False
    return True


def _all_resume(iterator, item):
    return _all(iterator) if item else False


