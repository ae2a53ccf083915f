# The twins of the natives in this folder, which take over wherever the program must be called.

# Comparing.


def _comparison_holds(symbol, left, right):
    if symbol == "==":
        return left == right
    if symbol == "!=":
        return left != right
    if symbol == "<":
        return left < right
    if symbol == "<=":
        return left <= right
    if symbol == ">":
        return left > right
    return left >= right


def _compare_sequences(symbol, left, right):
    for one, other in zip(left, right):
        if one is other or one == other:
            continue
        if symbol == "==" or symbol == "!=":
            return symbol == "!="
        return _comparison_holds(symbol, one, other)
    return _comparison_holds(symbol, len(left), len(right))


def _compare_dicts(symbol, left, right):
    for key, one, key_hash in _entries(left):
        other = _get_entry(right, key, key_hash, _compare_dicts)
        if other is _compare_dicts or not (one is other or one == other):
            return symbol == "!="
    return symbol == "=="


def _compare_slices(symbol, left, right):
    one = (left.start, left.stop, left.step)
    other = (right.start, right.stop, right.step)
    return _comparison_holds(symbol, one, other)


def _compare_as_sets(symbol, left, right):
    if symbol == "!=":
        return not _compare_as_sets("==", left, right)
    if not _comparison_holds(symbol, len(left), len(right)):
        return False
    if symbol == ">" or symbol == ">=":
        left, right = right, left
    if _is_set(left) and _is_set(right):
        for member, _, key_hash in _entries(left):
            if not _has_entry(right, member, key_hash):
                return False
        return True
    for member in left:
        if member not in right:
            return False
    return True


# Lists, tuples and slices.


def _list_of(iterable):
    if not _class_defines(_class_of(iterable), "_rest__"):
        return [item for item in iterable]
    try:
        iterable._rest__(items := [])
    except StopIteration:
        pass
    return items


def _list_of_map(function, source):
    items = []
    try:
        for item in source:
            items.append(function(item))
    except StopIteration:
        pass
    return items


def _list_of_iterator(iterator):
    return list(iterator)


def _list_extend(items, iterable, result):
    for item in iterable:
        items.append(item)
    return result


def _list_by_iterator(iterable):
    return list(iter(iterable))


def _list_of_measured(iterable):
    items = []
    return _list_extend_measured(items, iterable, items)


def _list_extend_measured(items, iterable, result):
    iterator = iter(items.copy() if _plain(iterable) is items else iterable)
    _check_length_hint(iterable)
    if type(iterator).__module__ in ("builtins", "_collections"):
        items.extend(iterator)
        return result
    # A `for` would call the iterator's own `__iter__`.
    while (item := _next_by_special(iterator)) is not _EXHAUSTED:
        items.append(item)
    return result


def _check_length_hint(iterable):
    try:
        return len(iterable)
    except TypeError:
        pass
    try:
        hint = _special(iterable, "__length_hint__")()
    except TypeError:
        return
    if hint is NotImplemented:
        return
    if not isinstance(hint, int):
        raise TypeError(f"__length_hint__ must be an integer, not {type(hint).__name__}")
    if hint < 0:
        raise ValueError("__length_hint__() should return >= 0")


def _list_remove(items, wanted):
    for index, item in enumerate(items):
        if item is wanted or item == wanted:
            del items[index : index + 1]
            return
    raise ValueError("list.remove(x): x not in list")


def _is_among(iterable, wanted):
    for item in iterable:
        if item is wanted or item == wanted:
            return True
    return False


def _count_among(sequence, wanted):
    count = 0
    for item in sequence:
        if item is wanted or item == wanted:
            count += 1
    return count


def _index_among(sequence, wanted, index, stop):
    while index < stop and index < len(sequence):
        item = sequence[index]
        if item is wanted or item == wanted:
            return index
        index += 1
    if type(sequence) is list:
        raise ValueError(f"{wanted!r} is not in list")
    name = type(sequence).__name__
    raise ValueError(f"{name}.index(x): x not in {name}")


def _slice_indices(start, stop, step, length):
    if length < 0:
        raise ValueError("length should not be negative")
    if step is None:
        step = 1
    if step == 0:
        raise ValueError("slice step cannot be zero")
    lowest, highest = (0, length) if step > 0 else (-1, length - 1)

    def clamped(bound, default):
        if bound is None:
            return default
        return max(bound + length, lowest) if bound < 0 else min(bound, highest)

    if step > 0:
        return clamped(start, lowest), clamped(stop, highest), step
    return clamped(start, highest), clamped(stop, lowest), step


# Ranges, of any width.


def _range_length(numbers):
    return max(-((numbers.start - numbers.stop) // numbers.step), 0)


def _range_item(numbers, key):
    length, first, step = _range_length(numbers), numbers.start, numbers.step
    if type(key) is slice:
        start, stop, stride = key.indices(length)
        return range(first + start * step, first + stop * step, stride * step)
    if _special(key, "__index__") is None:
        raise TypeError(f"range indices must be integers or slices, not {type(key).__name__}")
    index = range(key).stop
    if not -length <= index < length:
        raise IndexError("range object index out of range")
    return first + index % length * step


def _range_find(numbers, wanted):
    if type(wanted) is int or type(wanted) is bool:
        index, rest = divmod(wanted - numbers.start, numbers.step)
        return index if rest == 0 and 0 <= index < _range_length(numbers) else None
    for index, number in enumerate(numbers):
        if number == wanted:
            return index


def _range_count(numbers, wanted):
    if type(wanted) is int or type(wanted) is bool:
        return int(wanted in numbers)
    return _count_among(numbers, wanted)


def _range_index(numbers, wanted):
    index = _range_find(numbers, wanted)
    if index is None:
        raise ValueError(f"{wanted!r} is not in range")
    return index


# Dicts and their views.


def _dict_from_keys(keys, value):
    entries = {}
    for key in keys:
        entries[key] = value
    return entries


def _dict_from_keys_resume(entries, key, keys, value):
    entries[key] = value
    for key in keys:
        entries[key] = value
    return entries


def _dict_union_in_own_order(left, right):
    return {**left, **right}


def _dict_update_from_instance(target, source, keywords, result):
    if not hasattr(source, "keys"):
        return _dict_update_from_pairs(target, source, keywords, result)
    for key in list(source.keys()):
        target[key] = source[key]
    target.update(keywords)
    return result


def _dict_update_from_pairs(target, pairs, keywords, result):
    for pair in pairs:
        pair = tuple(pair)
        if len(pair) != 2:
            problem = f"has length {len(pair)}; 2 is required"
            raise ValueError(f"dictionary update sequence element {problem}")
        target[pair[0]] = pair[1]
    target.update(keywords)
    return result


def _dict_update_resume(target, rest, keywords, result):
    pair, iterator = rest
    _dict_update_from_pairs(target, (pair,), {}, None)
    return _dict_update_from_pairs(target, iterator, keywords, result)


def _view_union(left, right):
    result = set(left)
    result.update(right)
    return result


def _view_difference(left, right):
    result = set(left)
    result.difference_update(right)
    return result


def _is_set_view(value):
    return type(value) is type({}.keys()) or type(value) is type({}.items())


def _view_intersection(view, other):
    if not _is_set_view(view):
        view, other = other, view
    if type(other) is set and len(view) <= len(other):
        return other.intersection(view)
    if _is_set_view(other) and len(other) > len(view):
        view, other = other, view
    return {member for member in other if member in view}


def _view_symmetric_difference(left, right):
    if type(left) is type(right) is type({}.items()):
        # Items that the two share need not be hashable.
        members = {item for item in left if item not in right}
        return members | {item for item in right if item not in left}
    result = set(left)
    result.symmetric_difference_update(right)
    return result


# Sets.


def _is_set(value):
    return _inherits(_class_of(value), set) or _inherits(_class_of(value), frozenset)


def _set_of(iterable):
    return {item for item in iterable}


def _set_of_any(iterable):
    return set(iterable)


def _apply_all_to_set(symbol, target, others, model):
    for other in others:
        if _is_set(other) or (type(other) is dict and symbol != "&"):
            _apply_to_set(symbol, target, _plain(other))
        elif symbol == "|":
            for item in other:
                target.add(item)
        elif symbol == "-":
            for item in other:
                _remove_entry(target, item, None)
            _drop_dummies(target)
        elif symbol == "^":
            _apply_to_set(symbol, target, set(other))
        else:
            common = set()
            for item in other:
                if _has_entry(target, item, None):
                    common.add(item)
                    if len(common) >= len(target):
                        break
            _replace_members(target, common)
    if model is None:
        return None
    return target if type(model) is set else _frozen(target)


def _intersect_with_all(target, others):
    _replace_members(target, target.intersection(*others))


def _set_is_superset(members, other):
    for item in other:
        if not {item} <= members:
            return False
    return True


def _is_disjoint(members, other):
    for item in other:
        if item in members:
            return False
    return True


def _set_extend(members, iterable):
    members.update(iterable)
    return members


