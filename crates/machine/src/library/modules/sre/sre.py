"""`_sre`: patterns and matches, over a native that finds one match."""

__name__ = "re"

MAGIC = 20220615
CODESIZE = 4
MAXREPEAT = 2**32 - 1
MAXGROUPS = 2**30 - 1

_find = _native("sre.find")
_lower = _native("sre.lower")
_is_cased = _native("sre.is_cased")

# After an empty match, the next may not be empty at the same position.
_MATCH, _FULL_MATCH, _SEARCH, _SEARCH_PAST_EMPTY, _MATCH_PAST_EMPTY = range(5)
_END = 2**63 - 1
_FLAGS = {1: "TEMPLATE", 2: "IGNORECASE", 4: "LOCALE", 8: "MULTILINE", 16: "DOTALL", 32: "UNICODE", 64: "VERBOSE",
          128: "DEBUG", 256: "ASCII"}


def ascii_tolower(code):
    return _lower(code, False)


def unicode_tolower(code):
    return _lower(code, True)


def ascii_iscased(code):
    return _is_cased(code, False)


def unicode_iscased(code):
    return _is_cased(code, True)


def compile(pattern, flags, code, groups, groupindex, indexgroup):
    self = object.__new__(Pattern)
    self._code = b"".join([int.to_bytes(word, 4, "little") for word in code])
    self._pattern, self._flags, self._groups, self._numbers = pattern, int(flags), groups, groupindex
    # A scanner's pattern is None, and serves both kinds of text.
    self._kind = str if isinstance(pattern, str) else pattern if pattern is None else bytes
    return self


def _text(pattern, string):
    """What to search and slice, if `string` is not just of the pattern's kind."""
    if isinstance(string, str):
        if pattern._kind is bytes:
            raise TypeError("cannot use a bytes pattern on a string-like object")
        return _plain(string)
    try:
        text = _plain(string) if isinstance(string, bytes) else memoryview(string).tobytes()
    except TypeError:
        raise TypeError(f"expected string or bytes-like object, got {type(string).__name__!r}") from None
    if pattern._kind is str:
        raise TypeError("cannot use a string pattern on a bytes-like object")
    return text


def _clamp(position, text):
    return min(max(range(position).stop, 0), len(text))


def _first_match(search, mode):
    pattern, _, text, start, end = search
    marks = _find(pattern._code, pattern._groups, text, start, end, mode)
    return None if marks is None else _new_match(search, marks)


def _search(self, string, pos, endpos):
    """What all the matches of one search have in common."""
    text = string if type(string) is self._kind else _text(self, string)
    return self, string, text, _clamp(pos, text), _clamp(endpos, text)


def _all_marks(search):
    pattern, _, text, start, end = search
    code, groups, mode = pattern._code, pattern._groups, _SEARCH
    while (marks := _find(code, groups, text, start, end, mode)) is not None:
        yield marks
        start = marks[1]
        mode = _SEARCH_PAST_EMPTY if start == marks[0] else _SEARCH


def _group_texts(text, marks, default):
    return [default if marks[at] < 0 else text[marks[at]:marks[at + 1]] for at in range(2, len(marks) - 1, 2)]


def _parse_template(pattern, template):
    """Pieces of text, with the number of a group between each two."""
    template = _plain(template) if isinstance(template, str) else bytes(template)
    groups, literals = _modules["re"]._compile_repl(template, pattern)
    parts, groups = [template[:0]], dict(groups)
    for at, literal in enumerate(literals):
        if literal is None:
            parts += groups[at], template[:0]
        else:
            parts[-1] = literal
    return parts


def _expand(parts, text, marks):
    pieces = list(parts)
    for at in range(1, len(parts), 2):
        first = 2 * parts[at]
        pieces[at] = text[marks[first]:marks[first + 1]]
    return parts[0][:0].join(pieces)


def _no_instances(cls, /, *args, **keywords):
    raise TypeError(f"cannot create 're.{cls.__name__}' instances")


def _itself(self, memo=None, /):
    return self


class Pattern:
    __c_slots__ = ("_code", "_pattern", "_flags", "_groups", "_numbers", "_kind", "__weakref__")
    __new__ = _no_instances
    __copy__ = __deepcopy__ = _itself
    __class_getitem__ = classmethod(_GenericAlias)
    __hash_fields__ = ("_pattern", "_flags")

    pattern = property(lambda self: self._pattern)
    flags = property(lambda self: self._flags)
    groups = property(lambda self: self._groups)
    groupindex = property(lambda self: _MappingProxy(self._numbers) if self._numbers else {})

    def match(self, string, pos=0, endpos=_END):
        return _first_match(_search(self, string, pos, endpos), _MATCH)

    def fullmatch(self, string, pos=0, endpos=_END):
        return _first_match(_search(self, string, pos, endpos), _FULL_MATCH)

    def search(self, string, pos=0, endpos=_END):
        return _first_match(_search(self, string, pos, endpos), _SEARCH)

    def findall(self, string, pos=0, endpos=_END):
        search = _search(self, string, pos, endpos)
        text = search[2]
        if self._groups > 1:
            return [tuple(_group_texts(text, marks, text[:0])) for marks in _all_marks(search)]
        first = 2 * self._groups
        return [text[marks[first]:marks[first + 1]] for marks in _all_marks(search)]

    def finditer(self, string, pos=0, endpos=_END):
        return iter(self.scanner(string, pos, endpos).search, None)

    def scanner(self, string, pos=0, endpos=_END):
        return _Scanner(_search(self, string, pos, endpos))

    def split(self, string, maxsplit=0):
        search, left = _search(self, string, 0, _END), range(maxsplit).stop or _END
        text, pieces, done = search[2], [], 0
        for _, marks in zip(range(left), _all_marks(search)):
            pieces.append(text[done:marks[0]])
            if self._groups:
                pieces += _group_texts(text, marks, None)
            done = marks[1]
        pieces.append(text[done:])
        return pieces

    def sub(self, repl, string, count=0):
        return self.subn(repl, string, count)[0]

    def subn(self, repl, string, count=0):
        is_function, parts = callable(repl), None
        if not is_function:
            if not isinstance(repl, str):
                repl = memoryview(repl).tobytes()
            if ("\\" if isinstance(repl, str) else b"\\") in repl:
                parts = _parse_template(self, repl)
        search, left = _search(self, string, 0, _END), range(count).stop or _END
        text, pieces, done, count = search[2], [], 0, 0
        following = _Scanner(search).search
        while count < left and (found := following()) is not None:
            marks = found._marks
            pieces.append(text[done:marks[0]])
            if not is_function:
                pieces.append(repl if parts is None else _expand(parts, text, marks))
            elif (piece := repl(found)) is not None:
                pieces.append(piece)
            done, count = marks[1], count + 1
        pieces.append(text[done:])
        return text[:0].join(pieces), count

    def __eq__(self, other):
        if type(other) is not Pattern:
            return NotImplemented
        return (self._kind, self._flags, self._pattern) == (other._kind, other._flags, other._pattern)

    def __repr__(self):
        flags = self._flags & ~32 if self._kind is str and self._flags & (4 | 32 | 256) == 32 else self._flags
        names = [f"re.{name}" for flag, name in _FLAGS.items() if flags & flag]
        if unknown := flags & ~sum(_FLAGS):
            names.append(hex(unknown))
        return f"re.compile({repr(self._pattern)[:200]}{', ' * bool(names)}{'|'.join(names)})"


class _Scanner:
    __c_slots__ = ("pattern", "_search", "_start", "_was_empty")

    def __init__(self, search):
        self.pattern, self._search, self._start, self._was_empty = search[0], search, search[3], False

    def _next(self, mode):
        pattern, _, text, _, end = self._search
        if self._start is None or (marks := _find(pattern._code, pattern._groups, text, self._start, end, mode)) is None:
            self._start = None
            return None
        self._start, self._was_empty = marks[1], marks[0] == marks[1]
        return _new_match(self._search, marks)

    def match(self):
        return self._next(_MATCH_PAST_EMPTY if self._was_empty else _MATCH)

    def search(self):
        return self._next(_SEARCH_PAST_EMPTY if self._was_empty else _SEARCH)


def _new_match(search, marks):
    self = _new(Match)
    self._search, self._marks = search, marks
    return self


_new = object.__new__


class _Buffer:
    """A match reads a `bytearray` as it is by then, and not as it was searched."""

    def __init__(self, buffer):
        self._buffer = buffer

    def __getitem__(self, span):
        with memoryview(self._buffer) as view, view.cast("B") as octets, octets[span] as part:
            return part.tobytes()


def _text_now(match):
    _, string, text, _, _ = match._search
    return text if string is text or isinstance(string, (str, bytes)) else _Buffer(string)


def _first_mark(match, group):
    pattern = match._search[0]
    if type(group) is not int:
        group = range(group).stop if _special(group, "__index__") else pattern._numbers.get(group, -1) if pattern._numbers else -1
    if not 0 <= group <= pattern._groups:
        raise IndexError("no such group")
    return 2 * group


class Match:
    __c_slots__ = ("_search", "_marks")
    __new__ = _no_instances
    __copy__ = __deepcopy__ = _itself
    __class_getitem__ = classmethod(_GenericAlias)

    re = property(lambda self: self._search[0])
    string = property(lambda self: self._search[1])
    pos = property(lambda self: self._search[3])
    endpos = property(lambda self: self._search[4])
    lastindex = property(lambda self: self._marks[-1])
    regs = property(lambda self: tuple(zip(self._marks[::2], self._marks[1::2])))

    @property
    def lastgroup(self):
        return {number: name for name, number in self.re._numbers.items()}.get(self._marks[-1])

    def __getitem__(self, group):
        marks, first = self._marks, _first_mark(self, group)
        return None if marks[first] < 0 else _text_now(self)[marks[first]:marks[first + 1]]

    def group(self, first=0, /, *more):
        return tuple([self[each] for each in (first, *more)]) if more else self[first]

    def groups(self, default=None):
        return tuple(_group_texts(_text_now(self), self._marks, default))

    def groupdict(self, default=None):
        texts = _group_texts(_text_now(self), self._marks, default)
        return {name: texts[number - 1] for name, number in self.re._numbers.items()}

    def start(self, group=0, /):
        return self._marks[_first_mark(self, group)]

    def end(self, group=0, /):
        return self._marks[_first_mark(self, group) + 1]

    def span(self, group=0, /):
        first = _first_mark(self, group)
        return self._marks[first:first + 2]

    def expand(self, template):
        return _expand(_parse_template(self.re, template), _text_now(self), self._marks)

    def __reduce__(self):
        raise TypeError("cannot pickle 're.Match' object")

    def __repr__(self):
        return f"<re.Match object; span={self.span()}, match={repr(self[0])[:50]}>"
