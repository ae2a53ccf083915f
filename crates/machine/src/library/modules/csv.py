"""`_csv`: dialects, the reader and the writer."""

__version__ = "1.0"
QUOTE_MINIMAL, QUOTE_ALL, QUOTE_NONNUMERIC, QUOTE_NONE = range(4)

_DEFAULTS = {"delimiter": ",", "doublequote": True, "escapechar": None, "lineterminator": "\r\n", "quotechar": '"',
             "quoting": QUOTE_MINIMAL, "skipinitialspace": False, "strict": False}
_dialects = {}
_field_limit = [128 * 1024]

# The states of the reader.
_RECORD, _FIELD, _UNQUOTED, _ESCAPE, _ESCAPED_LINE, _QUOTED, _QUOTED_ESCAPE, _QUOTE, _LINE_END = range(9)


class Error(Exception):
    pass


class Dialect:
    __c_slots__ = ("delimiter", "doublequote", "escapechar", "lineterminator", "quotechar", "quoting", "skipinitialspace", "strict")

    def __new__(cls, dialect=None, **options):
        if isinstance(dialect, str):
            dialect = get_dialect(dialect)
        if type(dialect) is cls and not options:
            return dialect
        if dialect is None and not options:
            return _native("records.instance")(cls, _DEFAULTS.copy())
        for name in options.keys() - _DEFAULTS.keys():
            raise TypeError(f"{name!r} is an invalid keyword argument for this function")
        given = {name: getattr(dialect, name) for name in _DEFAULTS if hasattr(dialect, name)} | options
        settings = _DEFAULTS | given
        for name in "delimiter", "escapechar", "quotechar":
            value = settings[name]
            if not (isinstance(value, str) and len(value) == 1 or value is None and name != "delimiter"):
                kind = "a 1-character string" if isinstance(value, str) else (
                    f"string{' or None' * (name != 'delimiter')}, not {type(value).__name__}")
                raise TypeError(f'"{name}" must be {kind}')
        if not isinstance(settings["lineterminator"], str):
            raise TypeError('"lineterminator" must be a string')
        if type(settings["quoting"]) is not int or not 0 <= settings["quoting"] <= QUOTE_NONE:
            raise TypeError('bad "quoting" value' if type(settings["quoting"]) is int else '"quoting" must be an integer')
        if settings["quotechar"] is None:
            if given.get("quoting", QUOTE_NONE) != QUOTE_NONE:
                raise TypeError("quotechar must be set if quoting enabled")
            settings["quoting"] = QUOTE_NONE
        self = object.__new__(cls)
        for name, value in settings.items():
            object.__setattr__(self, name, bool(value) if name in ("doublequote", "skipinitialspace", "strict") else value)
        return self

    def __setattr__(self, name, value=None):
        raise AttributeError(f"attribute {name!r} of '_csv.Dialect' objects is not writable")

    __delattr__ = __setattr__

    def __reduce__(self):
        raise TypeError("cannot pickle 'Dialect' instances")


def register_dialect(name, /, dialect=None, **options):
    if not isinstance(name, str):
        raise TypeError("dialect name must be a string")
    _dialects[name] = Dialect(dialect, **options)


def get_dialect(name):
    if name not in _dialects:
        raise Error("unknown dialect")
    return _dialects[name]


def unregister_dialect(name):
    get_dialect(name)
    del _dialects[name]


def list_dialects():
    return list(_dialects)


def field_size_limit(new_limit=...):
    old = _field_limit[0]
    if new_limit is not ...:
        if type(new_limit) is not int:
            raise TypeError("limit must be an integer")
        _field_limit[0] = new_limit
    return old


class reader:
    __c_slots__ = ("_lines", "dialect", "line_num")

    def __init__(self, lines, /, dialect=None, **options):
        self._lines, self.dialect, self.line_num = iter(lines), Dialect(dialect, **options), 0

    def __iter__(self):
        return self

    def _next_line(self):
        line = next(self._lines)
        if not isinstance(line, str):
            raise Error(f"iterator should return strings, not {type(line).__name__} (the file should be opened in text mode)")
        self.line_num += 1
        return line

    def __next__(self):
        return self._parse(self._next_line())

    def _parse(self, line):
        dialect, text = self.dialect, line.rstrip("\r\n")
        if not (dialect.escapechar or dialect.skipinitialspace or dialect.quoting == QUOTE_NONNUMERIC or len(text) > _field_limit[0]
                or (dialect.quotechar or "\n") in text or "\n" in text or "\r" in text):
            return text.split(dialect.delimiter) if text else []
        delimiter, escape = dialect.delimiter, dialect.escapechar
        quote = None if dialect.quoting == QUOTE_NONE else dialect.quotechar
        fields, field, is_number, state = [], "", False, _RECORD
        while True:
            # An empty string marks the end of the line.
            for each in (*line, ""):
                is_end = each in "\r\n"
                if state == _RECORD:
                    state = _LINE_END if is_end else _FIELD
                if state == _LINE_END:
                    if not is_end:
                        raise Error("new-line character seen in unquoted field - do you need to open the file with newline=''?")
                elif state == _QUOTED:
                    if each == escape:
                        state = _QUOTED_ESCAPE
                    elif each == quote:
                        state = _QUOTE if dialect.doublequote else _UNQUOTED
                    else:
                        field += each
                elif state == _QUOTED_ESCAPE or state == _ESCAPE:
                    field += each or "\n"
                    state = _QUOTED if state == _QUOTED_ESCAPE else _ESCAPED_LINE if each and is_end else _UNQUOTED
                elif state == _ESCAPED_LINE and not each:
                    pass
                elif each == quote and (state == _FIELD or state == _QUOTE):
                    field, state = field + each * (state == _QUOTE), _QUOTED
                elif each == escape and state != _QUOTE:
                    state = _ESCAPE
                elif state == _FIELD and each == " " and dialect.skipinitialspace:
                    pass
                elif is_end or each == delimiter:
                    fields.append(float(field) if is_number else field)
                    field, is_number, state = "", False, _LINE_END if is_end else _FIELD
                elif state == _QUOTE and dialect.strict:
                    raise Error(f"'{delimiter}' expected after '{quote}'")
                else:
                    is_number = is_number or state == _FIELD and dialect.quoting == QUOTE_NONNUMERIC
                    field, state = field + each, state if state == _ESCAPED_LINE else _UNQUOTED
                if len(field) > _field_limit[0]:
                    raise Error(f"field larger than field limit ({_field_limit[0]})")
            if state == _LINE_END:
                return fields
            try:
                line = self._next_line()
            except StopIteration:
                if not field and state != _QUOTED:
                    raise
                if dialect.strict:
                    raise Error("unexpected end of data") from None
                return [*fields, float(field) if is_number else field]


class writer:
    __c_slots__ = ("_write", "dialect", "_special")

    def __init__(self, file, /, dialect=None, **options):
        if not callable(write := getattr(file, "write", None)):
            raise TypeError('argument 1 must have a "write" method')
        self._write, self.dialect = write, (dialect := Dialect(dialect, **options))
        self._special = frozenset([dialect.delimiter, dialect.escapechar, dialect.quotechar, *dialect.lineterminator])

    def _field(self, value):
        dialect = self.dialect
        text = value if _inherits(_class_of(value), str) else "" if value is None else str(value)
        is_quoted = dialect.quoting == QUOTE_ALL or dialect.quoting == QUOTE_NONNUMERIC and not (
            isinstance(value, complex) or any([_special(value, name) for name in ("__index__", "__int__", "__float__")]))
        if not self._special.isdisjoint(text):
            pieces = []
            for each in text:
                if each not in self._special:
                    pass
                elif dialect.quoting == QUOTE_NONE or (
                        not dialect.doublequote if each == dialect.quotechar else each == dialect.escapechar):
                    if dialect.escapechar is None:
                        raise Error("need to escape, but no escapechar set")
                    pieces.append(dialect.escapechar)
                else:
                    is_quoted = True
                    pieces.append(each * (each == dialect.quotechar))
                pieces.append(each)
            text = "".join(pieces)
        return "".join([dialect.quotechar, text, dialect.quotechar]) if is_quoted else text

    def _line(self, row):
        try:
            values = iter(row)
        except TypeError:
            raise Error(f"iterable expected, not {type(row).__name__}") from None
        dialect, fields = self.dialect, [self._field(value) for value in values]
        if fields == [""]:
            if dialect.quoting == QUOTE_NONE:
                raise Error("single empty field record must be quoted")
            fields = [dialect.quotechar * 2]
        return dialect.delimiter.join(fields) + dialect.lineterminator

    def writerow(self, row, /):
        return self._write(self._line(row))

    def writerows(self, rows, /):
        for row in rows:
            self._write(self._line(row))
