# Advancing iterators. A helper named `_next_of_…` or `_next_by_…` gives `_EXHAUSTED` at the end.
# A `StopIteration` from a function that an iterator calls ends that iterator, as in CPython.


def _next_sent(generator):
    return generator.__next__()


def _next_or(iterator, default):
    for item in iterator:
        return item
    return default


def _next_by_function(function, iterator):
    try:
        return function(iterator)
    except StopIteration:
        return _EXHAUSTED


def _next_by_special(iterator):
    try:
        return _special(iterator, "__next__")()
    except StopIteration:
        return _EXHAUSTED


def _next_by_index(sequence, index):
    if index < 0:
        return _EXHAUSTED
    try:
        return sequence[index]
    except (IndexError, StopIteration):
        return _EXHAUSTED


def _check_iter_function(function):
    if not callable(function):
        raise TypeError("iter(v, w): v must be callable")


def _next_of_calls(function, sentinel):
    try:
        item = function()
        if sentinel is item or sentinel == item:
            return _EXHAUSTED
        return item
    except StopIteration:
        return _EXHAUSTED


def _next_of_map(function, source):
    try:
        for item in source:
            return function(item)
    except StopIteration:
        pass
    return _EXHAUSTED


def _next_of_wide_map(function, sources):
    row = []
    for source in sources:
        if (item := next(source, _EXHAUSTED)) is _EXHAUSTED:
            return item
        row.append(item)
    try:
        return function(*row)
    except StopIteration:
        return _EXHAUSTED


def _next_of_filter(function, source):
    try:
        for item in source:
            if item if function is None else function(item):
                return item
    except StopIteration:
        pass
    return _EXHAUSTED


def _next_of_zip(sources, strict):
    if not strict and len(sources) == 2:
        left, right = sources
        for first in left:
            for second in right:
                return first, second
            break
        return _EXHAUSTED
    row = []
    for source in sources:
        for item in source:
            row.append(item)
            break
        else:
            if strict:
                _check_zip_ended(sources, len(row))
            return _EXHAUSTED
    return tuple(row)


def _check_zip_ended(sources, ended):
    if ended > 0:
        raise _uneven_zip(ended, "shorter")
    for column in range(1, len(sources)):
        for _ in sources[column]:
            raise _uneven_zip(column, "longer")


def _uneven_zip(column, how):
    earlier = "argument 1" if column == 1 else f"arguments 1-{column}"
    return ValueError(f"zip() argument {column + 1} is {how} than {earlier}")


# Advancing for `next` and `yield from`, which see the source's own `StopIteration`.


def _special_next_or_stop(iterator):
    return next(iterator)


def _map_or_stop(function, source):
    return function(next(source))


def _wide_map_or_stop(function, sources):
    return function(*_row_or_stop(sources))


def _row_or_stop(sources):
    return tuple([next(source) for source in sources])


def _filter_or_stop(function, source):
    while True:
        item = next(source)
        if item if function is None else function(item):
            return item


def _list_after(iterable: object, count: int) -> list:
    """For `a, *rest = iterable`, in which CPython asks the iterator for an iterator once more, to make the rest."""
    iterator, items = iter(iterable), []
    while len(items) < count:
        if (item := next(iterator, _EXHAUSTED)) is _EXHAUSTED:
            return items
        items.append(item)
    return items + list(iterator)
