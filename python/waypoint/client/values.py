"""Values and names as a node takes them.

A node refuses a whole request for one bad item. So each is checked here as it is read, which lets
the items before it stand. Values pass exactly: key order, big integers, `1` against `1.0`, and
the digits of a `Decimal`, or of a float that was read from the cluster.
"""

import json
import math
import re
from collections.abc import Callable
from contextlib import suppress
from decimal import Context, Decimal, InvalidOperation
from itertools import accumulate
from json.encoder import encode_basestring
from typing import Any
from urllib.parse import quote

from .errors import Invalid, TooLarge

NAME_BYTES_MAX = 256
VALUE_BYTES_MAX = 33 << 20
BODY_BYTES_MAX = 40 << 20
ARGUMENTS_DEPTH_MAX = 200
ROW_DEPTH_MAX = 998


def _stand_in(value: object) -> int:
    """`json` cannot write a `Decimal`, so `dump` only has it check the rest of such a value."""
    if not isinstance(value, Decimal):
        raise TypeError(f"Object of type {type(value).__name__} is not JSON serializable")
    return 0


_ENCODER = json.JSONEncoder(
    ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_stand_in
)
# The caller's own context might turn an error into a NaN.
_STRICT = Context(traps=[InvalidOperation])
_PLAIN_KEYS = frozenset([str])
_SCALARS = frozenset([str, int, float, bool, type(None)])
_STRING_OR_BRACKET = re.compile(rb'"[^"\\]*(?:\\.[^"\\]*)*"|([][{}])')

# A quote that is not closed is a token too, so that decoding it fails.
_TOKEN = re.compile(rb'"[^"\\]*(?:\\.[^"\\]*)*"|[][{}]|[^][{}",:\s]+|"')


class _SpelledFloat(float):
    """A float whose text in JSON was not its `repr`, such as `19.90`. It is written as that text."""

    # `statistics` and the like make their results by calling the class, and those have no text.
    text = ""


def _parse_float(text: str) -> float:
    number = float(text)
    if repr(number) == text or not math.isfinite(number):
        return number
    spelled = _SpelledFloat(number)
    spelled.text = text
    return spelled


def _parse_decimal(text: str) -> Decimal:
    try:
        return Decimal(text, _STRICT)
    except InvalidOperation:
        raise Invalid(f"no `Decimal` holds {text}", "read it without `decimals`") from None


def _spell_decimal(number: Decimal) -> str:
    if not number.is_finite():
        raise ValueError(f"{number!r} is not finite")
    return _STRICT.to_sci_string(number)


def _spell_float(number: float) -> str:
    if not math.isfinite(number):
        raise ValueError(f"{number!r} is not finite")
    return repr(number)


_SPELLERS: dict[type, Callable[[Any], str]] = {
    str: encode_basestring,
    int: repr,
    float: _spell_float,
    bool: {True: "true", False: "false"}.__getitem__,
    type(None): lambda _: "null",
    Decimal: _spell_decimal,
    _SpelledFloat: lambda number: number.text or _spell_float(number),
}
_FLOAT_DECODER = json.JSONDecoder(parse_float=_parse_float)
_DECIMAL_DECODER = json.JSONDecoder(parse_float=_parse_decimal)


def dump(value: object) -> bytes:
    try:
        # This also refuses a cycle, which the search that follows would never leave.
        with suppress(RecursionError):
            text = _ENCODER.encode(value)
            if not _needs_own_writer(value):
                return text.encode()
        return _write(value).encode()
    except (TypeError, ValueError, RecursionError) as error:
        raise Invalid(f"a value cannot be JSON ({error})", "correct it") from None


def is_flat(value: Any) -> bool:
    """Whether it is a scalar, or a list or an object of scalars, all of which `json` writes rightly."""
    if type(value) is dict:
        has_plain_keys = _PLAIN_KEYS.issuperset(map(type, value))
        return has_plain_keys and _SCALARS.issuperset(map(type, value.values()))
    if type(value) is list:
        return _SCALARS.issuperset(map(type, value))
    return type(value) in _SCALARS


def dump_flat(value: object) -> str:
    """A quick way for an object of scalars, such as a `Decimal`. It refuses any other value."""
    if type(value) is not dict:
        raise TypeError("it is not an object")
    pairs = [f"{encode_basestring(key)}:{_SPELLERS[type(it)](it)}" for key, it in value.items()]
    return f"{{{','.join(pairs)}}}"


def _needs_own_writer(value: object) -> bool:
    """Whether `json` would drop a number's digits, or might write a key twice, as `7` and `"7"`."""
    waiting = [value]
    while waiting:
        item = waiting.pop()
        if isinstance(item, dict):
            if not _PLAIN_KEYS.issuperset(map(type, item)):
                return True
            item = list(item.values())
        if isinstance(item, _SpelledFloat | Decimal):
            return True
        if isinstance(item, list | tuple) and not _SCALARS.issuperset(map(type, item)):
            waiting += item
    return False


def parse(text: bytes, decimals: bool = False) -> Any:
    """Like `json.loads`, but the depth of the caller's stack does not limit that of the value."""
    decoder = _DECIMAL_DECODER if decimals else _FLOAT_DECODER
    try:
        return decoder.decode(text.decode())
    except RecursionError:
        return _parse_deep(text, decoder)


def _parse_deep(text: bytes, decoder: json.JSONDecoder) -> Any:
    # The items of each container that is open. Those of a dict are its keys and values in turn.
    stack: list[list[Any]] = [[]]
    for token in _TOKEN.findall(text):
        if token in (b"[", b"{"):
            stack.append([])
        elif token in (b"]", b"}"):
            items = stack.pop()
            stack[-1].append(items if token == b"]" else dict(zip(items[::2], items[1::2])))
        else:
            stack[-1].append(decoder.decode(token.decode()))
    [[value]] = stack
    return value


def _write(value: object) -> str:
    parts: list[str] = []
    # Last first: some text, and then perhaps a value with its depth.
    waiting: list[tuple[str, tuple[object, int] | None]] = [("", (value, 0))]
    while waiting:
        text, then = waiting.pop()
        parts.append(text)
        if then is None:
            continue
        item, depth = then
        if isinstance(item, dict):
            keys = [_ENCODER.encode({key: 0})[1:-2] for key in item]
            brackets, entries = "{}", list(dict(zip(keys, item.values())).items())
        elif isinstance(item, list | tuple):
            brackets, entries = "[]", [("", each) for each in item]
        elif isinstance(item, Decimal):
            parts.append(_spell_decimal(item))
            continue
        else:
            spelling = item.text if isinstance(item, _SpelledFloat) else ""
            parts.append(spelling or _ENCODER.encode(item))
            continue
        if depth == ROW_DEPTH_MAX:
            raise ValueError(f"it is nested over {ROW_DEPTH_MAX} deep")
        parts.append(brackets[0])
        waiting.append((brackets[1], None))
        for at, (key, each) in reversed(list(enumerate(entries))):
            waiting.append((f",{key}" if at else key, (each, depth + 1)))
    return "".join(parts)


def encode(value: object, depth_max: int = ROW_DEPTH_MAX) -> bytes:
    """A row's value, a message, or a launch's arguments."""
    text = dump(value)
    if len(text) > VALUE_BYTES_MAX:
        raise TooLarge(f"a value may have {VALUE_BYTES_MAX} bytes at most, not {len(text)}")
    if text.count(b"[") + text.count(b"{") > depth_max and _depth(text) > depth_max:
        raise Invalid(f"a value may be nested {depth_max} deep at most")
    return text


def encode_arguments(arguments: object) -> bytes:
    """An agent gets each `Decimal` as a float, so one whose digits that would lose is refused."""
    text, waiting = encode(arguments, ARGUMENTS_DEPTH_MAX), [arguments]
    while waiting:
        item = waiting.pop()
        if isinstance(item, dict | list | tuple):
            items = item.values() if isinstance(item, dict) else item
            if not _SCALARS.issuperset(map(type, items)):
                waiting += items
        # One without a fraction or an exponent arrives as an int.
        elif isinstance(item, Decimal) and item.as_tuple().exponent != 0 and Decimal(repr(float(item))) != item:
            raise Invalid(f"{item!r} would reach the agent as the float {float(item)!r}", "send it as text, with `str`")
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


def name_some(names: list[str]) -> str:
    return ", ".join(names[:5]) + (", ..." if names[5:] else "")
