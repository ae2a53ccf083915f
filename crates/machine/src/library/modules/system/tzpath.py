"""`zoneinfo._tzpath`. Every zone comes from the data that ships with the program, so all places agree on it."""

from io import BytesIO as _BytesIO

_ZONES = _import("<time zones>").FILES
TZPATH = ()


class InvalidTZPathWarning(RuntimeWarning):
    pass


def reset_tzpath(to=None):
    if to:
        _unsupported("a search path for time zones, which needs the host,")


def find_tzfile(key):
    if not isinstance(key, str):
        raise TypeError(f"expected str, bytes or os.PathLike object, not {type(key).__name__}")
    if key.startswith("/") or not {"", ".", ".."}.isdisjoint(key.split("/")):
        raise ValueError(f"ZoneInfo keys must be normalized relative paths, got: {key}")


def open_zone(key):
    return _BytesIO(_ZONES[key]) if key in _ZONES else None


def available_timezones():
    return set(_ZONES)
