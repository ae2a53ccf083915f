"""Statements and transaction blocks, and how Python's values correspond to PostgreSQL's.

A parameter goes as text, with the type that psycopg would give it. Rows come as JSON, which `crates/outside` has made.
"""

from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from enum import Enum
from uuid import UUID

from waypoint import InDoubt, Json, SqlError, _with_decimals

_sql = _native("agent.sql")

# The OIDs of each type, and of an array of it.
_BOOL, _INT4, _INT8, _NUMERIC, _FLOAT8 = (16, 1000), (23, 1007), (20, 1016), (1700, 1231), (701, 1022)
_BYTEA, _JSONB, _UUID = (17, 1001), (3802, 3807), (2950, 2951)
_DATE, _TIME, _TIMETZ, _INTERVAL = (1082, 1182), (1083, 1183), (1266, 1270), (1186, 1187)
_TIMESTAMP, _TIMESTAMPTZ = (1114, 1115), (1184, 1185)
_WIDENING = [_INT4, _INT8, _FLOAT8, _NUMERIC]
# No type has these. Only the driver learns whether the statement wants JSON, and `parameters.rs` says what it then does.
_EMPTY_LIST, _LIST_OF_TEXTS, _BARE = (1,), (3,), (5,)
_BARE_NONE = (4,)
# A node of an earlier release sends this on as part of an array's text, which the server then refuses.
_NOTE = "until every node is upgraded, pass Json(value) for this list\n"

_EPOCH = datetime(2000, 1, 1)
_EPOCH_IN_UTC = datetime(2000, 1, 1, tzinfo=timezone.utc)


class _Interval(timedelta):
    """An interval with months, or with hours that a `timedelta` turns into days. `_text` has them."""

    _text = None

    def __repr__(self):
        return repr(timedelta(self.days, self.seconds, self.microseconds))

    def __reduce__(self):
        return _Interval, (self.days, self.seconds, self.microseconds), {"_text": self._text}


class _Array(list):
    """An array whose indexes do not begin at 1."""

    _bounds, _length = "", 0


def _json_part(value):
    while isinstance(value, Json):
        value = value.value
    return _decimal_as_number(value)


def _json(value):
    return _native("agent.to_json")(_json_data(value, _json_part))


def _dump(value):
    if value is None:
        return _BARE_NONE, None
    if type(value) is str:
        return _BARE, value
    if isinstance(value, bool):
        return _BOOL, "t" if value else "f"
    if isinstance(value, int):
        bits = value.bit_length()
        return _INT4 if bits < 32 else _INT8 if bits < 64 else _NUMERIC, int.__repr__(value)
    if isinstance(value, str):
        return _BARE, "".join([value])
    if type(value) is float and value - value == 0:
        # One that was read from JSON has kept its digits.
        return _FLOAT8, _native("agent.to_json")(value)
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
        # A server's day may have 23 or 25 hours, so five minutes less must not be a day less and the rest more.
        sign, size = ("-", -value) if value.days < 0 else ("+", value)
        return _INTERVAL, f"{sign}{size.days} days {sign}{size.seconds}.{size.microseconds:06} seconds"
    if isinstance(value, (bytes, bytearray, memoryview)):
        return _BYTEA, "\\x" + value.hex()
    if isinstance(value, (dict, Json)):
        return _JSONB, _json(value)
    if isinstance(value, UUID):
        return _UUID, value.hex
    if isinstance(value, Enum):
        return _BARE, value.name
    if not isinstance(value, list):
        raise TypeError(f"a '{type(value).__name__}' cannot be a parameter of a statement")
    types = set()
    text = _dump_array(value, types)
    # As an array of JSON values, a list in a list would have two meanings, as `None` would.
    is_mixed = len(types) > 1 and not types.issubset(_WIDENING)
    if is_mixed or _JSONB in types and not all([isinstance(item, (dict, Json)) for item in value]):
        try:
            return _INT4[1:], _NOTE + "{" + _quoted(_json(value)[1:-1]) + "}"
        except TypeError:
            raise TypeError("the items of an array must all have one type") from None
    if len(types) > 1:
        widest = max(types, key=_WIDENING.index)
        types = {_NUMERIC if widest == _FLOAT8 and not _fits_floats(value) else widest}
    if type(value) is _Array and value._length == len(value):
        text = f"{value._bounds}={text}"
    if types <= {_BARE}:
        return _LIST_OF_TEXTS if value else _EMPTY_LIST, text
    return types.pop()[1:], text


def _dump_array(item, types):
    if isinstance(item, list):
        return "{" + ",".join([_dump_array(each, types) for each in item]) + "}"
    if item is None:
        return "NULL"
    oids, text = _dump(item)
    types.add(oids)
    return _quoted(text)


def _quoted(text: str) -> str:
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'


def _note_for(sql: str, number: int) -> str:
    """For a list of dicts. An earlier release takes it for an array if it can, which matters only where it is joined or indexed."""
    if not isinstance(sql, str) or "||" not in sql and "[" not in sql.replace("[]", ""):
        return "\n"
    uses = [rest for rest in sql.lower().split(f"${number}")[1:] if not rest[:1].isdigit()]
    return "\n" if all([rest.startswith(("::jsonb[]", "::json[]")) for rest in uses]) else _NOTE


def _fits_floats(item):
    return all(map(_fits_floats, item)) if isinstance(item, list) else not isinstance(item, int) or float(item) == item


def _time(micros, zone=None):
    if (since_midnight := timedelta(0, 0, micros)).days:
        raise OverflowError("Python has no time 24:00: cast it, as with ::text")
    return (_EPOCH + since_midnight).time().replace(tzinfo=zone)


def _interval(micros: int) -> timedelta:
    """Unless its row has an original, its days and the rest are those of the `timedelta`."""
    value = timedelta(0, 0, micros)
    if value.days < 0 and (value.seconds or value.microseconds):
        return _with_months(value, f"{value.days} days {value.seconds:+}.{value.microseconds:06} seconds")
    return value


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
    "interval": _interval,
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
    """The value, in a form that goes back to the database as it came."""
    if kind == "interval" and detail:
        value = _with_months(value, detail)
    if bounds:
        value = _Array(value)
        value._bounds, value._length = bounds, len(value)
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
        if oids[0] == _JSONB[1]:
            text = _note_for(sql, len(parameters) // 2 + 1) + text
        elif oids[0] in _FLOAT8 and len(text) > 16:
            text = "\n" + text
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
    return answer["rows"]


class Transaction:
    def __init__(self, handle, isolation):
        self._handle = handle
        self._isolation = isolation

    def __enter__(self):
        _ask(_native("agent.begin"), self._handle._place, self._handle._name, self._isolation)
        return self._handle

    def __exit__(self, kind, error, traceback):
        _ask(_native("agent.end_transaction"), kind is None)


class TimedTransaction(Transaction):
    """`timed` is the handle with the deadline, which is the block's and not its statements'."""

    def __init__(self, handle: object, isolation: str, timed: object) -> None:
        super().__init__(handle, isolation)
        self._start = Transaction(timed, isolation)

    def __enter__(self) -> object:
        self._start.__enter__()
        return self._handle
