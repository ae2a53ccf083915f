# The part of sorting that calls the program: its key functions, and its own `__lt__`. What is moved
# about here is the positions of the keys.
#
# A program's `<` may be no order at all, as when it says that equal things are less, and then the
# outcome depends on which pairs are asked about. So this asks about exactly those that CPython does.
# Its method is Tim Peters's merging of natural runs, in the order that Munro and Wild call powersort.

# So many wins in a row are worth a gallop.
_SORT_STREAK = 7


def _sorted(iterable, key, reverse):
    return _sorted_list(list(iterable), key, reverse)


def _sorted_list(items, key, reverse):
    keys = items if key is None else [key(item) for item in items]
    return _sorted_by_keys(items, keys, reverse)


def _list_sort(target, key, reverse):
    # As in CPython, the list looks empty while it is sorted, and what is put in it then is lost.
    global _sorting
    items = target.copy()
    target.clear()
    _sorting = [target, _sorting, False]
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
        was_emptied = _end_sort(target)
        target[:] = items
    if was_changed or was_emptied:
        raise ValueError("list modified during sort")


def _end_sort(target):
    # An inner agent may have left in the middle of a later sort.
    global _sorting
    while _sorting is not None:
        latest, _sorting, was_emptied = _sorting
        if latest is target:
            return was_emptied
    return False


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
    count = len(positions)
    if count < 64:
        return _sort_by_insertion(positions, _sort_leading_run(positions, 0, keys), keys)
    # Runs of this length cut the list into a power of two of them, or just under.
    shortest = -(-count >> (count.bit_length() - 6))
    runs, depths, start, streak = [], [], 0, _SORT_STREAK
    while start < count:
        run = _sort_leading_run(positions, start, keys)
        run = _sort_by_insertion(positions[start : start + shortest], run, keys)
        if runs:
            depth = _sort_depth(2 * start - len(runs[-1]), 2 * start + len(run), 2 * count)
            while depths and depths[-1] > depth:
                depths.pop()
                streak = _sort_join(runs, len(runs) - 2, keys, streak)
            depths.append(depth)
        runs.append(run)
        start += len(run)
    while len(runs) > 1:
        is_earlier_shorter = len(runs) > 2 and len(runs[-3]) < len(runs[-1])
        streak = _sort_join(runs, len(runs) - 2 - is_earlier_shorter, keys, streak)
    return runs[0]


def _sort_depth(left, right, whole):
    # How often the list must be halved before the middles of two runs fall in different parts.
    depth = 1
    while (left << depth) // whole == (right << depth) // whole:
        depth += 1
    return depth


def _sort_leading_run(positions, start, keys):
    end = start + 2
    if end > len(positions):
        return positions[start:]
    is_descending = not not keys[positions[start + 1]] < keys[positions[start]]
    while end < len(positions):
        if (not keys[positions[end]] < keys[positions[end - 1]]) is is_descending:
            break
        end += 1
    return positions[start:end][::-1] if is_descending else positions[start:end]


def _sort_by_insertion(positions, done, keys):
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


def _sort_join(runs, at, keys, streak):
    # Merges two neighbours, less the ends that are already in place, from the shorter one's side.
    left, right = runs[at], runs.pop(at + 1)
    head = _sort_gallop(left, 0, right[0], keys, True, False)
    if head == len(left):
        left += right
        return streak
    tail = len(right) - _sort_gallop(right[::-1], 0, left[-1], keys, False, True)
    if tail == 0:
        merged = left[head:]
    elif len(left) - head <= tail:
        merged, streak = _sort_merge(left[head:], right[:tail], keys, streak, False)
    else:
        merged, streak = _sort_merge(left[head:][::-1], right[:tail][::-1], keys, streak, True)
        merged.reverse()
    runs[at] = left[:head] + merged + right[tail:]
    return streak


def _sort_gallop(run, start, rival, keys, is_left, is_backward):
    # Where the stretch of `run` from `start` that goes before `rival` ends.
    low, high, reach = start, len(run), 1
    while low < high:
        if reach and start + reach > high:
            reach = 0
        probe = start + reach - 1 if reach else (low + high - is_backward) >> 1
        left, right = (run[probe], rival) if is_left else (rival, run[probe])
        does_left_win = (not keys[right] < keys[left]) is not is_backward
        if does_left_win is is_left:
            low, reach = probe + 1, 2 * reach
        else:
            high, reach = probe, 0
    return low


def _sort_merge(left, right, keys, streak, is_backward):
    # It is known which run gives the first item, and that the other gives the last. After `streak`
    # wins in a row it gallops, and the longer that pays, the shorter a streak it next waits for.
    merged = [left[0] if is_backward else right[0]]
    i, j = int(is_backward), int(not is_backward)
    left_end, right_end = len(left) - j, len(right) - i
    left_wins = right_wins = 0
    while i < left_end and j < right_end:
        if left_wins < streak and right_wins < streak:
            if (not keys[right[j]] < keys[left[i]]) is is_backward:
                merged.append(right[j])
                j, left_wins, right_wins = j + 1, 0, right_wins + 1
            else:
                merged.append(left[i])
                i, left_wins, right_wins = i + 1, left_wins + 1, 0
            continue
        streak += 1
        is_paying = True
        while is_paying and i < left_end and j < right_end:
            streak = max(1, streak - 1)
            left_wins = _sort_gallop(left, i, right[j], keys, True, is_backward) - i
            merged += left[i : i + left_wins]
            i += left_wins
            if i >= left_end:
                break
            merged.append(right[j])
            j += 1
            if j >= right_end:
                break
            right_wins = _sort_gallop(right, j, left[i], keys, False, is_backward) - j
            merged += right[j : j + right_wins]
            j += right_wins
            if j >= right_end:
                break
            merged.append(left[i])
            i += 1
            is_paying = i >= left_end or max(left_wins, right_wins) >= _SORT_STREAK
        streak += not is_paying
        left_wins = right_wins = 0
    return merged + (left[i:] + right[j:] if is_backward else right[j:] + left[i:]), streak
