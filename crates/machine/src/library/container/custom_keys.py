# Keys whose class defines `__hash__`. See custom_keys.rs.


def _hash(value):
    result = _special(value, "__hash__")()
    if not isinstance(result, int):
        raise TypeError("__hash__ method should return an integer")
    result = _plain(result) + 0
    return result if result != -1 and -2**63 <= result < 2**63 else hash(result)


def _hash_of_items(items):
    return _combine_hashes([hash(item) for item in items])


def _hash_of_fields(record):
    return hash(tuple([getattr(record, name) for name in type(record).__hash_fields__]))


def _locate(table, key, key_hash):
    """The position of the key in a dict or set, or else a tuple of its hash."""
    if key_hash is None:
        key_hash = hash(key)
    while True:
        for position in _candidates(table, key_hash):
            stored = _key_at(table, position, table)
            if stored is key:
                return position
            if stored is table:
                break
            is_equal = bool(stored == key)
            # As in CPython, the search starts again if `__eq__` has moved the entry.
            if _key_at(table, position, table) is not stored:
                break
            if is_equal:
                return position
        else:
            return (key_hash,)


def _has_entry(table, key, key_hash):
    return _get_entry(table, key, key_hash, _has_entry) is not _has_entry


def _dict_of_pairs(flat):
    return {flat[index]: flat[index + 1] for index in range(0, len(flat), 2)}


def _dict_update_from_dict(target, source, keywords, result):
    entries = _entries(source)
    for key, value, key_hash in entries:
        _put_entry(target, key, value, key_hash)
        if len(source) != len(entries):
            raise RuntimeError("dict mutated during update")
    if keywords:
        target.update(keywords)
    return result


def _dict_union(left, right):
    union = left.copy()
    return _dict_update_from_dict(union, right, {}, union)


def _combine_sets(symbol, left, right):
    result = _combine_as_set(symbol, left, right)
    return result if type(left) is set else _frozen(result)


def _combine_all_sets(symbol, first, others):
    return _apply_all_to_set(symbol, _combine_as_set(symbol, first, _plain(others[0])), others[1:], first)


def _combine_as_set(symbol, left, right):
    if left is right and (symbol == "&" or symbol == "|"):
        return set(left)
    if symbol == "^":
        return _apply_to_set(symbol, set(right), left)
    if symbol == "|" or (symbol == "-" and len(left) // 4 > len(right)):
        return _apply_to_set(symbol, set(left), right)
    if symbol == "&" and len(left) >= len(right):
        left, right = right, left
    result = set()
    for key, _, key_hash in _entries(left):
        if _has_entry(right, key, key_hash) == (symbol == "&"):
            _put_entry(result, key, None, key_hash)
    return result


def _apply_to_set(symbol, target, other):
    if symbol == "&":
        return _replace_members(target, _combine_as_set(symbol, target, other))
    if target is other:
        return target if symbol == "|" else _replace_members(target, set())
    if symbol == "|" and _make_room(target, other):
        return target
    for key, _, key_hash in _entries(other):
        was_removed = symbol != "|" and _remove_entry(target, key, key_hash)
        if symbol != "-" and not was_removed:
            _put_entry(target, key, None, key_hash)
    return _drop_dummies(target) if symbol == "-" else target


def _are_disjoint_sets(one, other):
    return not _combine_as_set("&", one, other)

