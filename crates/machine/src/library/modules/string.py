"""`_string`: the parsers behind `string.Formatter`."""


def formatter_parser(text, /):
    if not isinstance(text, str):
        raise TypeError(f"expected str, got {type(text).__name__}")
    return _fields(text)


def _first_of(text, characters, start):
    return min([at for each in characters if (at := text.find(each, start)) >= 0], default=len(text))


def _fields(text):
    start = 0
    while (at := _first_of(text, "{}", start)) < len(text):
        if text[at + 1:at + 2] == text[at]:
            yield text[start:at + 1], None, None, None
            start = at + 2
            continue
        if text[at] == "}" or at + 1 == len(text):
            raise ValueError(f"Single {text[at]!r} encountered in format string")
        literal = text[start:at]
        *field, start = _field(text, at + 1)
        yield literal, *field
    if start < len(text):
        yield text[start:], None, None, None


def _field(text, start):
    """Its name, specification and conversion, and where it ends."""
    at = start
    while (at := _first_of(text, "{}[:!", at)) < len(text) and text[at] == "[":
        at = _first_of(text, "]", at)
    if at == len(text) or text[at] == "{":
        raise ValueError("expected '}' before end of string" if at == len(text) else "unexpected '{' in field name")
    name, conversion = text[start:at], None
    if text[at] == "!":
        conversion, at = text[at + 1:at + 2], at + 2
        if text[at:at + 1] not in ("}", ":"):
            raise ValueError("expected ':' after conversion specifier")
    if text[at] == "}":
        return name, "", conversion, at + 1
    start, depth = at + 1, 1
    while depth:
        if (at := _first_of(text, "{}", at + 1)) == len(text):
            raise ValueError("unmatched '{' in format spec")
        depth += 1 if text[at] == "{" else -1
    return name, text[start:at], conversion, at + 1


def formatter_field_name_split(name, /):
    if not isinstance(name, str):
        raise TypeError(f"expected str, got {type(name).__name__}")
    at = _first_of(name, ".[", 0)
    return _key(name[:at]), _accessors(name, at)


def _key(text):
    return int(text) if text.isdecimal() else text


def _accessors(name, at):
    while at < len(name):
        if name[at] not in ".[":
            raise ValueError("Only '.' or '[' may follow ']' in format field specifier")
        is_attribute = name[at] == "."
        end = _first_of(name, ".[" if is_attribute else "]", at + 1)
        if end == len(name) and not is_attribute:
            raise ValueError("Missing ']' in format string")
        if end == at + 1:
            raise ValueError("Empty attribute in format string")
        yield is_attribute, name[at + 1:end] if is_attribute else _key(name[at + 1:end])
        at = end + (not is_attribute)
