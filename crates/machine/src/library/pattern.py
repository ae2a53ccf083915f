# What the compiler calls for the patterns of a `match` statement. A helper that takes its subject
# apart returns a list of the parts, or None if the subject does not match.

# In `case int(x)`, the one positional pattern stands for the whole subject.
_MATCH_WHOLE = (bool, bytearray, bytes, dict, float, frozenset, int, list, set, str, tuple)


def _match_sequence(subject, count, has_star):
    if _match_kind(subject) != "Sequence":
        return False
    return not count or len(subject) >= count if has_star else len(subject) == count


def _match_kind(subject):
    if _class_of(cls := _class_of(subject)) is type and cls in (dict, list, tuple, str, int, float):
        return "Mapping" if cls is dict else "Sequence" if cls is list or cls is tuple else None
    is_sequence = isinstance(subject, (list, tuple, range, memoryview)) or _match_is_abstract(subject, "Sequence")
    is_mapping = isinstance(subject, dict) or _match_is_abstract(subject, "Mapping")
    if is_sequence and is_mapping:
        _unsupported("matching an object that is both a sequence and a mapping")
    return "Sequence" if is_sequence else "Mapping" if is_mapping else None


def _match_is_abstract(subject, name):
    """Only a program that has imported the abstract classes can have other sequences or mappings."""
    module = _modules.get("_collections_abc")
    if module is None or _class_of(subject) is _MappingProxy:
        return _class_of(subject) is _MappingProxy and name == "Mapping"
    return not isinstance(subject, (str, bytes, bytearray)) and issubclass(_class_of(subject), getattr(module, name))


def _match_mapping(subject, keys, has_rest):
    if _match_kind(subject) != "Mapping" or keys and len(subject) < len(keys):
        return None
    absent = object()
    seen = set()
    parts = []
    for key in keys:
        if key in seen:
            raise ValueError(f"mapping pattern checks duplicate key ({key!r})")
        seen.add(key)
        value = subject.get(key, absent)
        if value is absent:
            return None
        parts.append(value)
    if has_rest:
        rest = {**subject}
        for key in keys:
            del rest[key]
        parts.append(rest)
    return parts


def _match_class(subject, cls, count, keywords):
    if not isinstance(cls, type):
        raise TypeError("called match pattern must be a type")
    if not isinstance(subject, cls):
        return None
    if count == 1 and not keywords and type(cls) is type and cls in _MATCH_WHOLE:
        return [subject]
    names = _match_positional_names(cls, count) + keywords if count else keywords
    parts = []
    for index, name in enumerate(names):
        if name in names[:index]:
            raise TypeError(f"{cls.__name__}() got multiple sub-patterns for attribute {name!r}")
        try:
            parts.append(subject if name is _MATCH_WHOLE else getattr(subject, name))
        except AttributeError:
            return None
    return parts


def _match_positional_names(cls, count):
    default = (_MATCH_WHOLE,) if issubclass(cls, _MATCH_WHOLE) else ()
    names = getattr(cls, "__match_args__", default)
    if type(names) is not tuple:
        raise TypeError(f"{cls.__name__}.__match_args__ must be a tuple")
    if len(names) < count:
        accepted = f"{len(names)} positional sub-pattern{'' if len(names) == 1 else 's'}"
        raise TypeError(f"{cls.__name__}() accepts {accepted} ({count} given)")
    return names[:count]
