"""JSON. The natives do all the work that does not call the program: see mod.rs."""

_write = _native("json.write")
_read = _native("json.read")

_NESTING_MAX = 1000
_DEFAULT_STYLE = (None, ", ", ": ", False, True, True, True, False, False)


class JSONDecodeError(ValueError):
    __module__ = "json.decoder"

    def __init__(self, msg, doc, pos):
        before = doc[:pos]
        line = before.count("\n") + 1
        column = pos - before.rfind("\n")
        super().__init__(f"{msg}: line {line} column {column} (char {pos})")
        self.msg = msg
        self.doc = doc
        self.pos = pos
        self.lineno = line
        self.colno = column

    def __reduce__(self):
        return self.__class__, (self.msg, self.doc, self.pos)


def _style(indent, item_separator, key_separator, *flags):
    if indent is not None and not isinstance(indent, str):
        indent = " " * indent
    return (indent, item_separator, key_separator, *map(bool, flags))


class _Walk:
    """Writes a value that needs the program, handing each part back to the native if it can."""

    def __init__(self, style, default):
        self.style = style
        self.default = default
        self.indent, self.item_separator, self.key_separator = style[:3]
        self.skip_keys, _, self.check_circular, _, self.sort_keys, _ = style[3:]
        self.open = []

    def write(self, value, depth):
        return _write(value, depth, self.style) or self.take_apart(value, depth)

    def enter(self, value):
        if self.check_circular:
            for outer in self.open:
                if outer is value:
                    raise ValueError("Circular reference detected")
        if len(self.open) >= _NESTING_MAX:
            _check_recursion_limit()
            raise RecursionError("maximum recursion depth exceeded in JSON")
        self.open.append(value)

    def take_apart(self, value, depth):
        self.enter(value)
        if isinstance(value, (list, tuple)):
            text = self.array(value, depth)
        elif isinstance(value, dict):
            text = self.object(value, depth)
        else:
            text = self.write(self.default(value), depth)
        self.open.pop()
        return text

    def array(self, items, depth):
        if self.indent is not None and not items:
            return "[]"
        return self.enclose("[", [self.write(item, depth + 1) for item in items], "]", depth)

    def object(self, mapping, depth):
        if not (_plain(mapping) if self.indent is None else mapping):
            return "{}"
        entries = mapping.items()
        pieces = []
        for key, value in sorted(entries) if self.sort_keys else list(entries):
            if key := self.key(key):
                pieces.append(key + self.key_separator + self.write(value, depth + 1))
        return self.enclose("{", pieces, "}", depth)

    def key(self, key: object) -> "str | None":
        if isinstance(key, str):
            return _write(key, 0, self.style)
        if _is_scalar(key):
            return '"' + _write(key, 0, self.style) + '"'
        if not self.skip_keys:
            raise TypeError(f"keys must be str, int, float, bool or None, not {type(key).__name__}")

    def pieces(self, value: object, depth: int) -> "Iterator[str]":
        """The text, cut where CPython cuts it for a file."""
        if _is_scalar(value):
            yield _write(value, 0, self.style)
            return
        self.enter(value)
        outer = "" if self.indent is None else "\n" + self.indent * depth
        inner = outer + (self.indent or "")
        if not isinstance(value, (list, tuple, dict)):
            yield from self.pieces(self.default(value), depth)
        elif not value:
            yield "{}" if isinstance(value, dict) else "[]"
        else:
            yield from (self.pieces_of_object if isinstance(value, dict) else self.pieces_of_array)(value, inner, depth + 1)
            yield from filter(None, (outer, "}" if isinstance(value, dict) else "]"))
        self.open.pop()

    def pieces_of_array(self, items: list, margin: str, depth: int) -> "Iterator[str]":
        before = "[" + margin
        for item in items:
            yield before + _write(item, 0, self.style) if _is_scalar(item) else before
            yield from () if _is_scalar(item) else self.pieces(item, depth)
            before = self.item_separator + margin

    def pieces_of_object(self, mapping: dict, margin: str, depth: int) -> "Iterator[str]":
        yield from filter(None, ("{", margin))
        before = ()
        for key, value in sorted(mapping.items()) if self.sort_keys else mapping.items():
            if key := self.key(key):
                yield from (*before, key, self.key_separator)
                yield from self.pieces(value, depth)
                before = (self.item_separator + margin,)

    def enclose(self, opener, pieces, closer, depth):
        if self.indent is None:
            return opener + self.item_separator.join(pieces) + closer
        outer = "\n" + self.indent * depth
        inner = outer + self.indent
        return opener + inner + (self.item_separator + inner).join(pieces) + outer + closer


def _style_of(encoder: "JSONEncoder") -> tuple:
    return _style(encoder.indent, encoder.item_separator, encoder.key_separator, encoder.skipkeys,
                   encoder.ensure_ascii, encoder.check_circular, encoder.allow_nan, encoder.sort_keys, True)


def _is_scalar(value: object) -> bool:
    return value is None or isinstance(value, (str, int, float))


def _refuse(value):
    raise TypeError(f"Object of type {type(value).__name__} is not JSON serializable")


class JSONEncoder:
    __module__ = "json.encoder"
    item_separator = ", "
    key_separator = ": "

    def __init__(self, *, skipkeys=False, ensure_ascii=True, check_circular=True, allow_nan=True,
                 sort_keys=False, indent=None, separators=None, default=None):
        if type(self).iterencode is not JSONEncoder.iterencode:
            _unsupported("overriding JSONEncoder.iterencode")
        self.skipkeys = skipkeys
        self.ensure_ascii = ensure_ascii
        self.check_circular = check_circular
        self.allow_nan = allow_nan
        self.sort_keys = sort_keys
        self.indent = indent
        if separators is not None:
            self.item_separator, self.key_separator = separators
        elif indent is not None:
            self.item_separator = ","
        if default is not None:
            self.default = default

    def default(self, o):
        _refuse(o)

    def encode(self, o):
        style = _style_of(self)
        return _write(o, 0, style) or _Walk(style, self.default).take_apart(o, 0)

    def iterencode(self, o, _one_shot=False):
        return _Walk(_style_of(self), self.default).pieces(o, 0)


def dumps(obj, *, skipkeys=False, ensure_ascii=True, check_circular=True, allow_nan=True, cls=None,
          indent=None, separators=None, default=None, sort_keys=False, **kw):
    if cls is not None or kw:
        encoder = (cls or JSONEncoder)(
            skipkeys=skipkeys, ensure_ascii=ensure_ascii, check_circular=check_circular,
            allow_nan=allow_nan, indent=indent, separators=separators, default=default,
            sort_keys=sort_keys, **kw)
        return encoder.encode(obj)
    if indent is not None or separators is not None:
        item_separator, key_separator = (",", ": ") if separators is None else separators
        style = _style(indent, item_separator, key_separator, skipkeys, ensure_ascii, check_circular,
                       allow_nan, sort_keys, default is not None)
    elif ensure_ascii and check_circular and allow_nan and not (skipkeys or sort_keys) and default is None:
        style = _DEFAULT_STYLE
    else:
        style = _style(None, ", ", ": ", skipkeys, ensure_ascii, check_circular, allow_nan, sort_keys,
                       default is not None)
    return _write(obj, 0, style) or _Walk(style, _refuse if default is None else default).take_apart(obj, 0)


def dump(obj, fp, *, skipkeys=False, ensure_ascii=True, check_circular=True, allow_nan=True, cls=None,
         indent=None, separators=None, default=None, sort_keys=False, **kw):
    encoder = (cls or JSONEncoder)(
        skipkeys=skipkeys, ensure_ascii=ensure_ascii, check_circular=check_circular, allow_nan=allow_nan,
        indent=indent, separators=separators, default=default, sort_keys=sort_keys, **kw)
    for piece in encoder.iterencode(obj):
        fp.write(piece)


class JSONDecoder:
    __module__ = "json.decoder"

    def __init__(self, *, object_hook=None, parse_float=None, parse_int=None, parse_constant=None,
                 strict=True, object_pairs_hook=None):
        self.object_hook = object_hook
        self.parse_float = parse_float or float
        self.parse_int = parse_int or int
        self.parse_constant = parse_constant or float
        self.strict = strict
        self.object_pairs_hook = object_pairs_hook
        # As in CPython, changing the attributes later changes nothing.
        self._settings = (bool(strict), object_hook, object_pairs_hook, {
            "int": self.parse_int, "float": parse_float or _float_with_digits, "constant": self.parse_constant})

    def decode(self, s):
        value, end = self.raw_decode(s, idx=len(s) - len(s.lstrip(" \t\n\r")))
        extra = s[end:].lstrip(" \t\n\r")
        if extra:
            raise JSONDecodeError("Extra data", s, len(s) - len(extra))
        return value

    def raw_decode(self, s, idx=0):
        if range(idx).stop < 0:
            raise ValueError("idx cannot be negative")
        start = range(idx).stop
        strict, object_hook, pairs_hook, parsers = self._settings
        steps, end, problem = _read(s, start, strict, True)
        # The hooks see all that comes before an error.
        values = _take_steps(steps, object_hook, pairs_hook, parsers)
        if problem is not None:
            _reject(problem, s, max(end, start))
        return values[0], end


def _float_with_digits(text):
    return _read(text, None, True, False)[0]


def _take_steps(steps, object_hook, pairs_hook, parsers):
    values = []
    steps = iter(steps)
    for step, operand in zip(steps, steps):
        if step == "value":
            values.append(operand)
        elif step in parsers:
            values.append(parsers[step](operand))
        else:
            first = len(values) - operand
            made = values[first:]
            del values[first:]
            if step == "object":
                pairs = zip(made[::2], made[1::2])
                if pairs_hook is not None:
                    made = pairs_hook(list(pairs))
                else:
                    made = dict(pairs) if object_hook is None else object_hook(dict(pairs))
            values.append(made)
    return values


def _text_of(document):
    if not isinstance(document, (bytes, bytearray)):
        raise TypeError(f"the JSON object must be str, bytes or bytearray, not {type(document).__name__}")
    if 0 in document[:2] or document[:2] in (b"\xff\xfe", b"\xfe\xff"):
        _unsupported("JSON in UTF-16 or UTF-32")
    try:
        return document.removeprefix(b"\xef\xbb\xbf").decode()
    except UnicodeDecodeError:
        if b"\xed" in document:
            _unsupported("a lone surrogate in JSON")
        raise


def _reject(problem, text, position):
    if problem != "Expecting value":
        raise JSONDecodeError(problem, text, position)
    # CPython's scanner reports this one by a `StopIteration`, which remains as the context.
    try:
        raise JSONDecodeError(problem, text, position) from None
    except JSONDecodeError as error:
        end = StopIteration(position)
        end.__context__, error.__context__ = error.__context__, end
        raise


def loads(s, *, cls=None, object_hook=None, parse_float=None, parse_int=None, parse_constant=None,
          object_pairs_hook=None, **kw):
    if not isinstance(s, str):
        s = _text_of(s)
    elif s.startswith("\ufeff"):
        raise JSONDecodeError("Unexpected UTF-8 BOM (decode using utf-8-sig)", s, 0)
    if (cls is None and object_hook is None and object_pairs_hook is None and parse_float is None
            and parse_int is None and parse_constant is None and not kw):
        value, position, problem = _read(s, None, True, False)
        if problem is not None:
            _reject(problem, s, position)
        return value
    hooks = {"object_hook": object_hook, "object_pairs_hook": object_pairs_hook,
             "parse_float": parse_float, "parse_int": parse_int, "parse_constant": parse_constant}
    kw.update({name: hook for name, hook in hooks.items() if hook is not None})
    return (cls or JSONDecoder)(**kw).decode(s)


def load(fp, *, cls=None, object_hook=None, parse_float=None, parse_int=None, parse_constant=None, object_pairs_hook=None, **kw):
    return loads(fp.read(), cls=cls, object_hook=object_hook, parse_float=parse_float, parse_int=parse_int,
                 parse_constant=parse_constant, object_pairs_hook=object_pairs_hook, **kw)


import json.decoder as decoder
