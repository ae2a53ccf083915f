

# Outside resources. This is the last part of the module `waypoint`.
#
# A handle from `rebind` cannot know what its name is bound to at the next place. So `get`, `put` and `delete` try a table
# first, and the host answers with a `TypeError` if the name is something else.

_UNRESERVED = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~"
_IN_TARGETS = _UNRESERVED + b"/?%:@!$&'()*+,;="


class InDoubt(Exception):
    """Raised by a call that must not be repeated, when it cannot be known whether it had its effect."""


class SqlError(Exception):
    """Raised by a statement or a commit that the database has refused."""

    def __init__(self, message, sqlstate=None):
        super().__init__(message)
        self.sqlstate = sqlstate


class Json:
    """Marks a statement's parameter as this JSON value, even if it is a `str` or `None`."""

    def __init__(self, value: object, /) -> None:
        self.value = value

    def __repr__(self) -> str:
        return f"Json({self.value!r})"


class _Headers(dict):
    """Its keys are in lower case, and it finds them in any case."""

    def __getitem__(self, name):
        return super().__getitem__(name.lower())

    def __contains__(self, name):
        return super().__contains__(name.lower())

    def get(self, name, default=None):
        return super().get(name.lower(), default)


def _inflated(coding: str, data: bytes) -> bytes | None:
    """`None` if the coding is another, if the data is damaged, or if it is more than a response may have."""
    is_gzip, limit, output = coding in ("gzip", "x-gzip"), 16 << 20, b""
    has_header = len(data) > 1 and data[0] & 15 == 8 and (data[0] << 8 | data[1]) % 31 == 0
    while data and (is_gzip or coding == "deflate"):
        bits = 31 if is_gzip else 15 if has_header else -15
        try:
            part, taken = _native("zlib.inflate")(ValueError, data, bits, limit + 1 - len(output))
        except ValueError:
            return None
        output += part
        if taken is None or taken < 0 or len(output) > limit or taken < len(data) and not is_gzip:
            return None
        data = data[taken:]
    return None if data else output


def _decoded(headers: dict, content: bytes) -> bytes:
    """Undoes as many of the body's codings as it can, and takes those out of `headers`."""
    codings = [name.strip().lower() for name in headers.pop("content-encoding").split(",")]
    codings = [name for name in codings if name not in ("", "identity", "none", "binary", "utf-8", "utf8")]
    while 0 < len(codings) <= 4 and (inflated := _inflated(codings[-1], content)) is not None:
        content = inflated
        codings.pop()
        headers.pop("content-length", None)
    if codings:
        headers["content-encoding"] = ", ".join(codings)
    return content


class Response:
    """What an HTTP service has answered."""

    def __init__(self, status, headers, content, decimals):
        self.status = status
        self.headers = headers
        self._decimals = decimals
        # The host removes this header when it has decoded the body. One of release 0.3 decodes none.
        if "content-encoding" in headers:
            content = _decoded(headers, content)
        if "content-encoding" in headers:
            self._undecoded = content
        else:
            self.content = content

    def __getattr__(self, name: str):
        if name != "content":
            raise AttributeError(f"'Response' object has no attribute '{name}'")
        coding = self.headers["content-encoding"]
        raise ValueError(f"the response is damaged, or its coding {coding!r} is unknown: `raw` has its bytes")

    @property
    def raw(self) -> bytes:
        return self._undecoded if "content-encoding" in self.headers else self.content

    @property
    def text(self):
        charset = self.headers.get("content-type", "").lower().partition("charset=")[2]
        charset = charset.replace(",", ";").partition(";")[0].strip("\"' ")
        try:
            return self.content.decode(charset or "utf-8", "waypoint.label")
        except LookupError:
            # These use only the bytes of ASCII, so they would pass for UTF-8.
            if "2022" in charset or charset.startswith("hz") or charset.endswith(("utf-7", "utf7")):
                raise ValueError(f"the response's charset {charset!r} cannot be decoded: `content` has its bytes") from None
        return self.content.decode()

    def json(self):
        text = self.text.removeprefix("\ufeff")
        if _has_lone_surrogate(text):
            raise ValueError("the response's JSON has half of a surrogate pair, which no string can hold")
        try:
            value = _native("agent.from_json")(text)
        except ValueError:
            # Only a program that has imported `json` can name its `JSONDecodeError`.
            if "json.decoder" in _modules:
                _modules["json.decoder"].JSONDecoder().decode(text)
            raise
        return _with_decimals(value) if self._decimals else value

    def __repr__(self):
        return f"<Response {self.status}>"


class _Outside(Table):
    """What `resource` returns for a name that is not a table's."""

    def __init__(self, place, name, decimals):
        super().__init__(place, name)
        self._decimals = decimals

    def get(self, path, params=None, headers=None, timeout=None, deadline=None):
        self = _within(self, deadline)
        return _http(self, "GET", path, params, headers, timeout)

    def put(self, path, data=None, json=None, params=None, headers=None, timeout=None, deadline=None):
        self = _within(self, deadline)
        return _http(self, "PUT", path, params, headers, timeout, json, data)

    def delete(self, path, json=None, data=None, params=None, headers=None, timeout=None, deadline=None):
        self = _within(self, deadline)
        return _http(self, "DELETE", path, params, headers, timeout, json, data)


class _Elsewhere(_Outside):
    """What `resource` returns with `at`. Only that place knows whether the name is a table's, so a call that could be
    for either tries the table first."""

    def __init__(self, place: str, name: str, decimals: bool) -> None:
        if not isinstance(place, str):
            raise TypeError(f"`at` is the name of a place, not '{type(place).__name__}'")
        super().__init__(place, name, decimals)

    def _rows(self) -> Table:
        _need_upgrade("`resource(at=)`")
        if not self._place:
            raise NoSuchResource("there is no place named ''")
        return (_DecimalTable if self._decimals else Table)(self._place, self._name)

    def _is_table(self) -> bool:
        try:
            _table(self._place, self._name, "check")
        except TypeError:
            return False
        return True

    def get(self, key, default=None, params=None, headers=None, timeout=None, deadline=None):
        if params is headers is timeout is deadline is None:
            try:
                return self._rows().get(key, default)
            except TypeError:
                pass
        return super().get(key, params or default, headers, timeout, deadline)

    def put(self, key, value=_ABSENT, json=None, data=None, params=None, headers=None, timeout=None, deadline=None):
        if value is not _ABSENT and json is data is params is headers is timeout is deadline is None:
            try:
                return self._rows().put(key, value)
            except TypeError:
                pass
            if self._is_table():
                return self._rows().put(key, value)
        return super().put(key, data if value is _ABSENT else value, json, params, headers, timeout, deadline)

    def delete(self, key, json=None, data=None, params=None, headers=None, timeout=None, deadline=None):
        if json is data is params is headers is timeout is deadline is None:
            try:
                return self._rows().delete(key)
            except TypeError:
                pass
        return super().delete(key, json, data, params, headers, timeout, deadline)

    def add(self, key, n):
        return self._rows().add(key, n)

    def scan(self, prefix="", after=None, limit=None):
        return self._rows().scan(prefix, after, limit)

    def items(self, prefix="", after=None):
        return self._rows().items(prefix, after)


def _within(handle: Table, deadline: float | None) -> Table:
    """A handle for one call. Its name comes in a pair with the deadline, which leaves the calls that stored agents wait
    in as they were. Those agents could otherwise take no new code."""
    if deadline is None:
        return handle
    if not (seconds := 0.0 + (float(deadline) if hasattr(deadline, "__float__") else deadline)) >= 0:
        raise ValueError("a deadline must be a number of seconds, 0 or more")
    _need_upgrade("`deadline=`")
    timed = _Outside(handle._place, handle._name, handle._decimals)
    timed._name = handle._name, seconds
    return timed


def _is_outside(handle):
    return handle._place is None and _native("agent.is_bound")(handle._name) is None


def _has_lone_surrogate(json_text: str) -> bool:
    if "\\ud" not in json_text and "\\uD" not in json_text:
        return False
    awaits_second = False
    for part in json_text.replace("\\\\", "__").replace("\\uD", "\\ud").split("\\ud")[1:]:
        is_first = part.startswith(("8", "9", "a", "b", "A", "B"))
        is_second = part.startswith(("c", "d", "e", "f", "C", "D", "E", "F"))
        if is_second != awaits_second or is_first and len(part) != 3:
            return True
        awaits_second = is_first
    return awaits_second


def _with_decimals(value):
    """For what has just been read from JSON, whose floats have their digits."""
    if type(value) is float:
        return _import("decimal").Decimal(_native("agent.to_json")(value))
    if type(value) is list:
        return [_with_decimals(item) for item in value]
    return {key: _with_decimals(item) for key, item in value.items()} if type(value) is dict else value


def _quote(text, safe=_UNRESERVED):
    data = text if isinstance(text, (bytes, bytearray)) else str(text).encode()
    if not data.translate(None, safe):
        return data.decode()
    return "".join([chr(byte) if byte in safe else f"%{byte:02X}" for byte in data])


def _is_several(value):
    """Not all that can be iterated is: a network of addresses has a text of its own."""
    is_view_or_deque = type(value).__name__.endswith(("dict_keys", "dict_values", "KeysView", "ValuesView", "deque"))
    return is_view_or_deque or isinstance(value, (list, tuple, set, frozenset, range)) or hasattr(type(value), "__next__")


def _form(fields):
    """As in `requests`, a list repeats its field, and `None` leaves it out."""
    fields = fields.items() if hasattr(fields, "items") else fields
    fields = [(name, each) for name, value in fields for each in (value if _is_several(value) else [value])]
    return "&".join([f"{_quote(name)}={_quote(value)}" for name, value in fields if value is not None])


def _http(handle, method, path, params, headers, timeout, json=None, data=None):
    if not isinstance(path, str):
        raise TypeError(f"a path is a str, not '{type(path).__name__}'")
    target, decimals = _quote(path, _IN_TARGETS), handle._decimals
    if params and (query := _form(params)):
        target += ("&" if "?" in target else "?") + query
    fields = {}
    if json is not None:
        if data is not None:
            raise TypeError("give either `json` or `data`")
        data = _native("agent.to_json")(_json_data(json, _decimal_as_number if decimals else None))
        fields["content-type"] = "application/json"
    elif hasattr(data, "items") or isinstance(data, (list, tuple)):
        data, fields["content-type"] = _form(data), "application/x-www-form-urlencoded"
    body = b"" if data is None else data.encode() if isinstance(data, str) else b"".join([data])
    fields.update({name.lower(): value for name, value in dict(headers or ()).items()})
    flat = [each for field in fields.items() for each in field]
    answer = _native("agent.http")(handle._place, handle._name, method, target, flat, body, timeout)
    if type(answer) is str:
        raise InDoubt(answer)
    head, _, content = answer.partition(b"\n")
    status, pairs = _native("agent.from_json")(head.decode())
    found = {}
    for name, value in pairs:
        found[name] = f"{found[name]}, {value}" if name in found else value
    return Response(status, _Headers(found), content, decimals)
