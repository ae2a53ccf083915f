"""Tables. A write is numbered in a session of its place, so that it applies once however many nodes
it is sent to.
"""

import re
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass
from decimal import Decimal
from typing import Any, NamedTuple

from .errors import ConditionFailed, TooLarge
from .forks import keep_from_children
from .nodes import Nodes, Request
from .route import TIMEOUT_SECONDS_MAX, Route, check_place
from .values import VALUE_BYTES_MAX, check_name, dump, encode, encode_text, path

# A place forgets its idlest sessions, and a write in a forgotten one has an unknown fate. So only a
# session that was used moments ago is used again.
SESSION_IDLE_SECONDS_MAX = 10.0
# A scan's answer may be hundreds of megabytes.
SCAN_TIMEOUT_SECONDS_MAX = 128.0
# A dump escapes these, because they would steer a terminal.
_STEERING = re.compile("[\x80-\x9f\u202a-\u202e\u2066-\u2069]")
# `None` is a value that a row may have.
_NOT_GIVEN = object()


class Row(NamedTuple):
    place: str
    key: str
    value: Any


@dataclass(frozen=True)
class Operation:
    """One part of a transaction. Its makers take what the methods of `Table` take."""

    _text: bytes
    _is_write: bool = False
    _is_scan: bool = False

    @staticmethod
    def get(key: str) -> "Operation":
        return Operation(b'{"get":{"key":%s}}' % _key(key))

    @staticmethod
    def put(key: str, value: object) -> "Operation":
        return Operation(b'{"put":{"key":%s,"value":%s}}' % _row(key, value), True)

    @staticmethod
    def add(
        key: str,
        n: float | Decimal,
        *,
        field: str | None = None,
        min: float | Decimal | None = None,
        max: float | Decimal | None = None,
    ) -> "Operation":
        options = {b"field": field, b"min": min, b"max": max}.items()
        given = b"".join(b',"%s":%s' % (name, encode(it)) for name, it in options if it is not None)
        return Operation(b'{"add":{"key":%s,"amount":%s%s}}' % (*_row(key, n), given), True)

    @staticmethod
    def check(key: str, equals: object = _NOT_GIVEN, *, absent: bool | None = None) -> "Operation":
        """Makes its transaction raise `ConditionFailed` unless the row is as one of these says."""
        value = b"" if equals is _NOT_GIVEN else b',"equals":' + encode(equals)
        return Operation(b'{"check":{"key":%s,"absent":%s%s}}' % (_key(key), encode(absent), value))

    @staticmethod
    def delete(key: str) -> "Operation":
        return Operation(b'{"delete":{"key":%s}}' % _key(key), True)

    @staticmethod
    def scan(prefix: str = "", after: str | None = None, limit: int | None = None) -> "Operation":
        text = dump({"scan": {"prefix": prefix, "after": after, "limit": limit}})
        return Operation(text, _is_scan=True)


def _key(key: str) -> bytes:
    return encode_text("a key", key)


def _row(key: str, value: object) -> tuple[bytes, bytes]:
    """Measures a row as a node does: by the most that it could take in a dump, with escapes."""
    key_text, text = _key(key), encode(value)
    size = 6 * len(key.encode()) + len(text)
    if not text.isascii():
        size += sum(6 - len(each.encode()) for each in _STEERING.findall(text.decode()))
    if size > VALUE_BYTES_MAX:
        raise TooLarge(f"a row may have {VALUE_BYTES_MAX} bytes at most, not {size}")
    return key_text, text


class Sessions:
    """Makes transactions. It keeps the sessions that have no write under way, by place."""

    def __init__(self, nodes: Nodes) -> None:
        self.nodes = nodes
        self.start_afresh()
        keep_from_children(self)

    def start_afresh(self) -> None:
        self._lock = threading.Lock()
        self._idle: dict[str, list[tuple[dict[str, int], float]]] = {}

    def transact(
        self,
        place: str,
        table: str,
        operations: Sequence[Operation],
        abandoned: threading.Event | None = None,
    ) -> list[dict[str, Any]]:
        has_scan = any(each._is_scan for each in operations)
        timeout_max = SCAN_TIMEOUT_SECONDS_MAX if has_scan else TIMEOUT_SECONDS_MAX
        route = Route(self.nodes, place, abandoned=abandoned, timeout_max=timeout_max)
        once = self._take(place, route) if any(each._is_write for each in operations) else None
        texts = b",".join(each._text for each in operations)
        body = b'{"operations":[%s],"once":%s}' % (texts, dump(once))
        request = Request("POST", path("places", place, "tables", table), body, reads_values=True)
        try:
            answered = route.call(request)
        except ConditionFailed:
            # After any other error the session is dropped, since its write might still be under way.
            self._give_back(place, once)
            raise
        self._give_back(place, once)
        return list(answered["answers"])

    def _give_back(self, place: str, once: dict[str, int] | None) -> None:
        if once is not None:
            following = {**once, "number": once["number"] + 1}
            with self._lock:
                self._idle.setdefault(place, []).append((following, time.monotonic()))

    def _take(self, place: str, route: Route) -> dict[str, int]:
        with self._lock:
            idle = self._idle.get(place)
            if idle and time.monotonic() - idle[-1][1] < SESSION_IDLE_SECONDS_MAX:
                return idle.pop()[0]
            self._idle.pop(place, None)
        opened = route.call(Request("POST", path("places", place, "sessions")))
        seal = {"seal": opened["seal"]} if "seal" in opened else {}
        return {"session": opened["session"], **seal, "number": 1}


class Table:
    """One place's table, with the methods that agents have. Each call is one atomic step."""

    def __init__(self, sessions: Sessions, place: str, name: str) -> None:
        self._sessions = sessions
        self.place = check_place(sessions.nodes, place)
        self.name = check_name("a table's name", name)

    def __repr__(self) -> str:
        return f"<Table {self.name!r} of {self.place}>"

    def get(self, key: str, default: Any = None) -> Any:
        """The value of `key`, or `default` if there is no such row."""
        [answer] = self._sessions.transact(self.place, self.name, [Operation.get(key)])
        return answer.get("value", default)

    def put(self, key: str, value: object) -> None:
        """Sets the value of `key`."""
        self.transact(Operation.put(key, value))

    def add(
        self,
        key: str,
        n: float | Decimal,
        *,
        field: str | None = None,
        min: float | Decimal | None = None,
        max: float | Decimal | None = None,
    ) -> Any:
        """Adds `n` to the row, or to one field of it, which counts from 0. Returns the sum.

        Raises `ConditionFailed`, and changes nothing, if the sum would be beyond `min` or `max`.
        """
        return self.transact(Operation.add(key, n, field=field, min=min, max=max))[0]

    def delete(self, key: str) -> None:
        """Deletes the row, if there is one."""
        self.transact(Operation.delete(key))

    def scan(
        self, prefix: str = "", after: str | None = None, limit: int | None = None
    ) -> list[tuple[str, Any]]:
        """The rows whose keys begin with `prefix`, in key order, from the first beyond `after`."""
        [rows] = self.transact(Operation.scan(prefix, after, limit))
        return list(rows)

    def transact(self, *operations: Operation) -> list[Any]:
        """Applies all or none, and returns for each what the method of its name would."""
        answers = self._sessions.transact(self.place, self.name, operations)
        return [
            [tuple(row) for row in answer["value"]] if operation._is_scan else answer.get("value")
            for operation, answer in zip(operations, answers)
        ]
