# The part of sorting that calls the program: its key functions, and its own `__lt__`. The method is
# that of `sort.rs`. What is moved about here is the positions of the keys.


def _sorted(iterable, key, reverse):
    return _sorted_list(list(iterable), key, reverse)


def _sorted_list(items, key, reverse):
    keys = items if key is None else [key(item) for item in items]
    return _sorted_by_keys(items, keys, reverse)


def _list_sort(target, key, reverse):
    # As in CPython, the list looks empty while it is sorted, and what is put in it then is lost.
    items = target.copy()
    target.clear()
    try:
        keys = items if key is None else [key(item) for item in items]
        try:
            items = _sorted_by_keys(items, keys, reverse)
        except BaseException as error:
            if len(items) >= 64:
                _unsupported(f"the order that `sort` leaves 64 or more items in after {error!r}")
            raise
        was_changed = len(target) > 0
    finally:
        target[:] = items
    if was_changed:
        raise ValueError("list modified during sort")


def _sorted_by_program(items, keys, reverse):
    positions = list(range(len(items)))
    if reverse:
        positions.reverse()
    try:
        positions = _sort_positions(positions, keys)
    finally:
        # A sort that fails leaves its work half done.
        if reverse:
            positions.reverse()
        items[:] = [items[position] for position in positions]
    return items


def _sort_positions(positions, keys):
    if len(positions) < 64:
        return _sort_by_insertion(positions, keys)
    middle = len(positions) // 2
    left = _sort_positions(positions[:middle], keys)
    right = _sort_positions(positions[middle:], keys)
    return _sort_merge(left, right, keys)


def _sort_leading_run(positions, keys):
    if len(positions) < 2:
        return positions
    is_descending = not not keys[positions[1]] < keys[positions[0]]
    end = 2
    while end < len(positions):
        if (not keys[positions[end]] < keys[positions[end - 1]]) is is_descending:
            break
        end += 1
    return positions[end - 1 :: -1] if is_descending else positions[:end]


def _sort_by_insertion(positions, keys):
    done = _sort_leading_run(positions, keys)
    try:
        for position in positions[len(done) :]:
            key = keys[position]
            low = 0
            high = len(done)
            while low < high:
                middle = (low + high) >> 1
                if key < keys[done[middle]]:
                    high = middle
                else:
                    low = middle + 1
            done.insert(low, position)
    finally:
        positions[: len(done)] = done
    return done


def _sort_merge(left, right, keys):
    if not keys[right[0]] < keys[left[-1]]:
        return left + right
    merged = []
    taken = 0
    count = len(right)
    for position in left:
        key = keys[position]
        while taken < count and keys[right[taken]] < key:
            merged.append(right[taken])
            taken += 1
        merged.append(position)
    return merged + right[taken:]


