"""Schedules, by which the cluster launches a program at set times."""

import math
from collections.abc import Mapping
from datetime import UTC, datetime, timedelta
from typing import Any, Literal
from urllib.parse import urlencode

from .errors import Invalid
from .nodes import Nodes, Request
from .program import Upload
from .retries import send_with_code
from .route import Route, chance
from .values import check_name, path

Overlap = Literal["wait", "skip", "allow"]
Duration = timedelta | float
"""A number is of seconds."""
Time = datetime | float | str
"""A number is of seconds since 1970, and a string is in RFC 3339."""


def seconds(what: str, duration: object) -> int:
    number = duration.total_seconds() if isinstance(duration, timedelta) else duration
    if not isinstance(number, int | float) or not 0 <= number < math.inf:
        raise Invalid(f"`{what}` must be a timedelta or a number of seconds, not {duration!r}")
    return math.ceil(number)


def rfc_3339(what: str, time: Time | None) -> str | None:
    if time is None or isinstance(time, str):
        return time
    if isinstance(time, datetime):
        if time.utcoffset() is None:
            raise Invalid(f"`{what}` must have a time zone")
        return time.isoformat()
    try:
        return datetime.fromtimestamp(time, UTC).isoformat()
    except (TypeError, ValueError, OverflowError, OSError):
        raise Invalid(f"`{what}` must be a time, not {time!r}") from None


def target(name: str, *action: str, **query: object) -> str:
    given = urlencode({key: value for key, value in query.items() if value is not None})
    return path("schedules", check_name("a schedule's name", name), *action) + (f"?{given}" if given else "")


def change(nodes: Nodes, method: str, name: str, *action: str, **query: object) -> Any:
    return Route(nodes).call(Request(method, target(name, *action, once=chance.getrandbits(53), **query)))


def store(nodes: Nodes, name: str, settings: Mapping[str, object], code: Upload) -> None:
    send_with_code(nodes, "PUT", target(name, once=chance.getrandbits(53)), settings, code)
