"""Values and names as a node takes them.

A node refuses a whole request for one bad item. So each is checked here as it is read, which lets
the items before it stand. Values pass exactly: key order, big integers, and `1` against `1.0`.
"""

import json
import re
from itertools import accumulate
from urllib.parse import quote

from .errors import Invalid, TooLarge

NAME_BYTES_MAX = 256
VALUE_BYTES_MAX = 33 << 20
DEPTH_MAX = 200

_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))
_STRING_OR_BRACKET = re.compile(rb'"[^"\\]*(?:\\.[^"\\]*)*"|([][{}])')


def dump(value: object) -> bytes:
    try:
        return _ENCODER.encode(value).encode()
    except (TypeError, ValueError, RecursionError) as error:
        raise Invalid(f"a value cannot be JSON ({error})", "correct it") from None


def encode(value: object) -> bytes:
    """A row's value, or a launch's arguments."""
    text = dump(value)
    if len(text) > VALUE_BYTES_MAX:
        raise TooLarge(f"a value may have {VALUE_BYTES_MAX} bytes at most, not {len(text)}")
    if text.count(b"[") + text.count(b"{") > DEPTH_MAX and _depth(text) > DEPTH_MAX:
        raise Invalid(f"a value may be nested {DEPTH_MAX} deep at most")
    return text


def _depth(text: bytes) -> int:
    brackets = filter(None, _STRING_OR_BRACKET.findall(text))
    return max(accumulate(1 if bracket in b"[{" else -1 for bracket in brackets), default=0)


def encode_text(what: str, text: object) -> bytes:
    if not isinstance(text, str):
        raise Invalid(f"{what} must be a str, not {type(text).__name__}")
    return dump(text)


def check_name(what: str, name: str) -> str:
    """`what` is how a message would call it, such as "a batch's name"."""
    encode_text(what, name)
    size = len(name.encode())
    if not 1 <= size <= NAME_BYTES_MAX:
        raise Invalid(f"{what} must have 1 to {NAME_BYTES_MAX} bytes, not {size}")
    return name


def path(*segments: str) -> str:
    return "/v1/" + "/".join(quote(segment, safe="") for segment in segments)


def batch_path(batch: str, *rest: str) -> str:
    return path("batches", check_name("a batch's name", batch), *rest)


def launch_path(batch: str, id: str, *rest: str) -> str:
    return batch_path(batch, "launches", check_name("a launch's id", id), *rest)
