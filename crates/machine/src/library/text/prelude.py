# Text: the twins of the natives, for when the program's own methods take part.


def _repr_text(value: object) -> str:
    """As a part of a longer text. CPython's C calls no method of a subclass of `str` that `repr` gives, as `+` and `!r` do."""
    return _plain(repr(value))


def _str_text(value: object) -> str:
    return _plain(str(value))


def _print_each(values, separator, end):
    for position, value in enumerate(values):
        if position:
            _print_text(separator)
        _print_text(str(value))
    _print_text(end)


def _print_to(file, values, separator, end, flush):
    if file is None:
        return
    for position, value in enumerate(values):
        if position:
            file.write(separator)
        file.write(str(value))
    file.write(end)
    if flush:
        file.flush()


def _repr_items(container, items, opening, closing, cycle):
    if cycle is not None and _is_active(_repr_items, container):
        return cycle
    # A list is watched as it changes, and the rest are not.
    if type(items) is not list:
        items = list(items)
    parts = []
    for item in items:
        parts.append(repr(item))
    return opening + ", ".join(parts) + closing


def _repr_entries(entries):
    if _is_active(_repr_entries, entries):
        return "{...}"
    parts = []
    for key, value in list(entries.items()):
        parts.append(_plain(repr(key)) + ": " + _plain(repr(value)))
    return "{" + ", ".join(parts) + "}"


def _str_of_os_error(error):
    number, text = error.args
    one, other = map(error.__dict__.get, ("filename", "filename2"))
    files = "" if one is None else f": {_repr_text(one)}" if other is None else f": {_repr_text(one)} -> {_repr_text(other)}"
    return f"[Errno {_str_text(number)}] {_str_text(text)}{files}"


def _format_attribute(value, name):
    return getattr(value, name)


def _format_str(value):
    return str(value)


def _format_repr(value):
    return repr(value)


def _format_ascii(value):
    return ascii(value)


def _format_value(value, spec):
    return format(value, spec)


def _format_item(value, key):
    return value[key]


def _percent_truncate(number):
    return int(number)


def _translate_by_mapping(text, table):
    parts = []
    for character in text:
        try:
            replacement = table[ord(character)]
        except LookupError:
            replacement = character
        parts.append(_translated(replacement))
    return "".join(parts)


def _bytes_from_items(items):
    iterator = iter(items)
    if type(items).__module__ not in ("builtins", "_collections"):
        _check_length_hint(items)
    made = []
    while (item := next(iterator, _EXHAUSTED)) is not _EXHAUSTED:
        made.append(_byte(item))
    return bytes(made)



def _extend_bytes(array, items, result):
    bytearray.extend(array, _bytes_from_items(items))
    return result


def _initialize_bytes(array, items, result):
    for item in items:
        bytearray.append(array, item)
    return result


def _compare_buffers(symbol, left, right):
    if symbol != "==" and symbol != "!=":
        if type(left) is not bytearray and type(right) is not bytearray:
            names = f"'{type(left).__name__}' and '{type(right).__name__}'"
            raise TypeError(f"'{symbol}' not supported between instances of {names}")
        return _comparison_holds(symbol, bytes(left), bytes(right))
    try:
        one, other = memoryview(left), memoryview(right)
    except ValueError:
        # A released view equals only itself.
        return (left is right) == (symbol == "==")
    if one.format == other.format == "B" or type(left) is bytearray:
        return _comparison_holds(symbol, one.tobytes(), other.tobytes())
    return _comparison_holds(symbol, one.tolist(), other.tolist())


def _hash_of_view(view):
    if repr(view) == "<released memory>":
        _unsupported("the hash of a released `memoryview`")
    if not view.readonly:
        raise ValueError("cannot hash writable memoryview object")
    if view.format not in ("B", "b", "c"):
        raise ValueError("memoryview: hashing is restricted to formats 'B', 'b' or 'c'")
    hash(view.obj)
    return hash(view.tobytes())


def _codec_in_python(encoding: str) -> object:
    if encoding.lower() in ("idna", "punycode"):
        return _import(f"encodings.{encoding.lower()}").Codec()
    for search in _modules["_codecs"]._searchers if "_codecs" in _modules else ():
        if (found := search(encoding.lower().replace("-", "_").replace(" ", "_"))) is not None and found._is_text_encoding:
            return found
    _unsupported(f"the encoding '{encoding[:40]}'")


def _encode_in_python(text: str, encoding: str, errors: str = "strict") -> bytes:
    return _codec_in_python(encoding).encode(text, errors)[0]


def _decode_in_python(data: bytes, encoding: str, errors: str = "strict") -> str:
    return _codec_in_python(encoding).decode(bytes(data), errors)[0]
