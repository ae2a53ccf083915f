"""Statements and transaction blocks, and how Python's values correspond to PostgreSQL's.

A parameter goes as text, with the type that psycopg would give it. Rows come as JSON, which `crates/outside` has made.
"""

from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from enum import Enum
from uuid import UUID

from waypoint import InDoubt, SqlError, _with_decimals

_sql = _native("agent.sql")

# The OIDs of each type, and of an array of it. The server infers the type of what is unknown.
_UNKNOWN = 705, 705
_BOOL, _INT4, _INT8, _NUMERIC, _FLOAT8 = (16, 1000), (23, 1007), (20, 1016), (1700, 1231), (701, 1022)
_BYTEA, _JSONB, _UUID = (17, 1001), (3802, 3807), (2950, 2951)
_DATE, _TIME, _TIMETZ, _INTERVAL = (1082, 1182), (1083, 1183), (1266, 1270), (1186, 1187)
_TIMESTAMP, _TIMESTAMPTZ = (1114, 1115), (1184, 1185)
_WIDENING = [_INT4, _INT8, _FLOAT8, _NUMERIC]
# No type has these. The driver writes such a value as JSON if the statement wants that.
_LIST, _JSON_STRING, _LIST_FROM_JSON = (1,), (2,), (3,)
# Nor these. As JSON, such a value has two meanings, so the driver commits no write that has taken it for JSON.
_JSON_DOCUMENT, _NULL_OR_JSON_NULL = (4,), (5,)
_AMBIGUOUS_LISTS = {_LIST: (6,), _JSONB[1:]: (7,)}

# `None` cannot be marked as other values are. Once this is set, any `None` may stand for JSON's null.
_has_read_json_null = False

_EPOCH = datetime(2000, 1, 1)
_EPOCH_IN_UTC = datetime(2000, 1, 1, tzinfo=timezone.utc)


class _JsonString(str):
    """A whole JSON value. As a plain `str`, "7" would go back as a number."""


class _JsonDocument(str):
    """A JSON string that spells an object or a list. A program may pass it on to be kept, or to be parsed."""


class _RowWithNull(dict):
    """A row with JSON's null in the columns `_nulls`. It marks any agent that takes one out, wherever the row was read."""

    _nulls = ()

    def _hand_out(self, names):
        global _has_read_json_null
        if any([name in self._nulls for name in names]):
            _has_read_json_null = True
        return super()

    def __getitem__(self, name):
        return self._hand_out([name]).__getitem__(name)

    def get(self, name, default=None):
        return self._hand_out([name]).get(name, default)

    def setdefault(self, name, default=None):
        return self._hand_out([name]).setdefault(name, default)

    def pop(self, name, *default):
        return self._hand_out([name]).pop(name, *default)

    def popitem(self):
        return self._hand_out(self._nulls).popitem()

    def values(self):
        return self._hand_out(self._nulls).values()

    def items(self):
        return self._hand_out(self._nulls).items()

    def __iter__(self):
        """With this method, a copy such as `dict(row)` or `**row` goes through `__getitem__`."""
        return super().__iter__()


class _Interval(timedelta):
    """An interval with months, or with hours that a `timedelta` turns into days. `_text` has them."""

    _text = None

    def __repr__(self):
        return repr(timedelta(self.days, self.seconds, self.microseconds))

    def __reduce__(self):
        return _Interval, (self.days, self.seconds, self.microseconds), {"_text": self._text}


class _Array(list):
    """An array with unusual bounds, or with JSON values that would go back as others, as `[]` would."""

    _bounds, _length, _is_ambiguous = "", 0, False


def _dump(value):
    if value is None or type(value) is str:
        return _UNKNOWN, value
    if isinstance(value, bool):
        return _BOOL, "t" if value else "f"
    if isinstance(value, int):
        bits = value.bit_length()
        return _INT4 if bits < 32 else _INT8 if bits < 64 else _NUMERIC, int.__repr__(value)
    if isinstance(value, str):
        return _JSON_STRING if type(value) is _JsonString else _UNKNOWN, "".join([value])
    if isinstance(value, float):
        return _FLOAT8, float.__repr__(value)
    if isinstance(value, Decimal):
        return _NUMERIC, str(value)
    if isinstance(value, datetime):
        return _TIMESTAMP if value.utcoffset() is None else _TIMESTAMPTZ, value.isoformat()
    if isinstance(value, date):
        return _DATE, value.isoformat()
    if isinstance(value, time):
        return _TIME if value.utcoffset() is None else _TIMETZ, value.isoformat()
    if type(value) is _Interval and value._text:
        return _INTERVAL, value._text
    if isinstance(value, timedelta):
        return _INTERVAL, f"{value.days:+} days {value.seconds:+}.{value.microseconds:06} seconds"
    if isinstance(value, (bytes, bytearray, memoryview)):
        return _BYTEA, "\\x" + value.hex()
    if isinstance(value, dict):
        return _JSONB, _native("agent.to_json")(_json_data(value, _decimal_as_number))
    if isinstance(value, UUID):
        return _UUID, value.hex
    if isinstance(value, Enum):
        return _UNKNOWN, value.name
    if not isinstance(value, list):
        raise TypeError(f"a '{type(value).__name__}' cannot be a parameter of a statement")
    types = set()
    text = _dump_array(value, types)
    if len(types) > 1:
        if not types.issubset(_WIDENING):
            raise TypeError("the items of an array must all have one type")
        widest = max(types, key=_WIDENING.index)
        types = {_NUMERIC if widest == _FLOAT8 and not _fits_floats(value) else widest}
    oids = _LIST if types <= {_UNKNOWN} else types.pop()[1:]
    if type(value) is not _Array:
        return oids, text
    if value._is_ambiguous and oids == _JSONB[1:]:
        raise TypeError("this list would change as an array of JSON values: pass `json.dumps` of each item")
    if value._bounds and value._length == len(value):
        text = f"{value._bounds}={text}"
    return _LIST_FROM_JSON if value._is_ambiguous and oids is _LIST else oids, text


def _dump_array(item, types):
    if isinstance(item, list):
        return "{" + ",".join([_dump_array(each, types) for each in item]) + "}"
    if item is None:
        return "NULL"
    oids, text = _dump(item)
    types.add(_UNKNOWN if oids is _JSON_STRING else oids)
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'


def _is_ambiguous(item):
    if isinstance(item, list):
        return any(map(_is_ambiguous, item))
    return _has_read_json_null if item is None else type(item) in (_JsonString, _JsonDocument)


def _fits_floats(item):
    return all(map(_fits_floats, item)) if isinstance(item, list) else not isinstance(item, int) or float(item) == item


def _time(micros, zone=None):
    if (since_midnight := timedelta(0, 0, micros)).days:
        raise OverflowError("Python has no time 24:00: cast it, as with ::text")
    return (_EPOCH + since_midnight).time().replace(tzinfo=zone)


_LOADERS = {
    "numeric": Decimal,
    "float": float,
    "bytea": bytes.fromhex,
    "uuid": UUID,
    "date": lambda days: _EPOCH.date() + timedelta(days),
    "timestamp": lambda micros: _EPOCH + timedelta(0, 0, micros),
    "timestamptz": lambda micros: _EPOCH_IN_UTC + timedelta(0, 0, micros),
    "time": _time,
    "timetz": lambda value: _time(value["micros"], timezone(timedelta(0, -value["west"]))),
    "interval": lambda micros: timedelta(0, 0, micros),
}


def _load(value, loader):
    if type(value) is list:
        return [_load(item, loader) for item in value]
    return None if value is None else loader(value)


def _with_months(value, text):
    if type(value) is list:
        return list(map(_with_months, value, text))
    if value is not None:
        value = _Interval(value.days, value.seconds, value.microseconds)
        value._text = text
    return value


def _with_original(value, kind, bounds, detail):
    """The value, in a form that goes back to the database as it came, or not at all."""
    if kind == "interval" and detail:
        value = _with_months(value, detail)
    if kind == "json" and type(value) is str:
        return _JsonDocument(value) if value.lstrip().startswith(("[", "{")) else _JsonString(value)
    if kind == "json" or bounds:
        value = _Array(value)
        value._bounds, value._length, value._is_ambiguous = bounds, len(value), detail is True
    return value


def _ask(native, *arguments):
    while (answer := native(*arguments)) is _EXHAUSTED:
        pass
    if type(answer) is str:
        raise InDoubt(answer)
    if type(answer) is list:
        raise SqlError(answer[1], answer[0])
    return answer


def perform(handle, sql, values, wants_rows):
    parameters = []
    for value in values:
        oids, text = _dump(value)
        if type(value) is _JsonDocument:
            oids = _JSON_DOCUMENT
        elif value is None and _has_read_json_null:
            oids = _NULL_OR_JSON_NULL
        elif oids in _AMBIGUOUS_LISTS and _is_ambiguous(value):
            oids = _AMBIGUOUS_LISTS[oids]
        parameters += oids[0], text
    answer = _ask(_sql, handle._place, handle._name, sql, parameters, wants_rows)
    if not wants_rows:
        return answer
    for name, kind in answer["kinds"].items():
        if kind != "json" or handle._decimals:
            for row in answer["rows"]:
                row[name] = _with_decimals(row[name]) if kind == "json" else _load(row[name], _LOADERS[kind])
    for index, name, bounds, detail in answer.get("originals", ()):
        row = answer["rows"][index]
        row[name] = _with_original(row[name], answer["kinds"].get(name), bounds, detail)
    rows = answer["rows"]
    for index, position in answer.get("json_nulls", ()):
        if type(row := rows[index]) is dict:
            row = rows[index] = _RowWithNull(row)
            names = list(row)
        row._nulls += (names[position],)
    return rows


class Transaction:
    def __init__(self, handle, isolation):
        self._handle = handle
        self._isolation = isolation

    def __enter__(self):
        _ask(_native("agent.begin"), self._handle._place, self._handle._name, self._isolation)
        return self._handle

    def __exit__(self, kind, error, traceback):
        _ask(_native("agent.end_transaction"), kind is None)
