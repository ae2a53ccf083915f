# Numbers: the parts that may call the program.


def _number_bytes(source):
    # Unlike bytes(), int.from_bytes() does not take an index to be a length.
    if _special(source, "__bytes__") is not None:
        return bytes(source)
    if _is_buffer(source):
        return b"" + memoryview(source)
    if isinstance(source, str):
        raise TypeError(f"cannot convert '{type(source).__name__}' object to bytes")
    return bytes(iter(source))


def _number_from_bytes(subclass, /, *args, **keywords):
    return subclass(int.from_bytes(*args, **keywords))


def _number_fromhex(subclass, text, /):
    return subclass(float.fromhex(text))


def _number_indices(items):
    return [_number_index(item) for item in items]


def _number_reals(items):
    return [_number_real(item) for item in items]


def _number_product(items, product):
    for item in items:
        product = product * item
    return product


