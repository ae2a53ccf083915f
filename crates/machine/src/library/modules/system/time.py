"""`time`, from the durable clock. The local time zone is UTC, and the locale is "C"."""

timezone = altzone = daylight = 0
tzname = ("UTC", "UTC")
_STRUCT_TM_ITEMS = 11

time = _native("waypoint.now")
sleep = _native("waypoint.sleep")

_DAYS = "Monday Tuesday Wednesday Thursday Friday Saturday Sunday".split()
_MONTHS = "January February March April May June July August September October November December".split()
_FIELDS = "tm_year tm_mon tm_mday tm_hour tm_min tm_sec tm_wday tm_yday tm_isdst".split()
_steady_clock = _native("agent.steady_clock")
# The last reading of `monotonic`, and the sum of the jumps of the time of day that it has left out. Then
# how far the time of day then was ahead of the agent's steady clock, which runs on through hops.
_latest = [(0.0, 0.0, None)]
# A smaller difference need not be a jump, because an agent's time may be this far ahead of its place's.
_JUMP_SECONDS_MIN = 2.0
# All the fuel that the agent has spent since the step in which it first read the steady clock. Its host keeps this.
_fuel_seconds = 0.0
# The last readings of `perf_counter`, `process_time`, the steady clock and `_fuel_seconds`.
_counted = [None]


def tzset():
    pass


def time_ns():
    return round(time() * 1e6) * 1000


def monotonic():
    now, steady = time(), _steady_clock()
    last, jumps, offset = _latest[0]
    if offset is not None and abs(now - steady - offset) > _JUMP_SECONDS_MIN:
        jumps += now - steady - offset
    last = max(last, now - jumps)
    _latest[0] = last, jumps, now - steady
    return last


def monotonic_ns():
    return round(monotonic() * 1e6) * 1000


def _count():
    before = _fuel_seconds
    steady = _steady_clock()
    elapsed, worked, last_steady, last_fuel = _counted[0] or (steady, 0.0, steady, 0.0)
    work = _fuel_seconds - last_fuel
    if _fuel_seconds == before:
        # No fuel is counted in a transaction block, or by a node of release 0.3. Such a node keeps the steady clock
        # running through hops only for an agent that has read the time.
        time()
        work += 1e-6
    _counted[0] = elapsed + max(steady - last_steady, work), worked + work, max(steady, last_steady), _fuel_seconds
    return _counted[0]


def perf_counter():
    return _count()[0]


def process_time():
    return _count()[1]


def thread_time():
    return _count()[1]


def perf_counter_ns():
    return round(perf_counter() * 1e9)


def process_time_ns():
    return round(process_time() * 1e9)


def thread_time_ns():
    return round(thread_time() * 1e9)


class struct_time(tuple):
    __c_slots__ = ()
    n_sequence_fields, n_fields, n_unnamed_fields = 9, 11, 0
    __match_args__ = tuple(_FIELDS)
    tm_zone = tm_gmtoff = None

    def __new__(cls, sequence, dict={}):
        items = tuple(sequence)
        if not 9 <= len(items) <= 11:
            raise TypeError(f"time.struct_time() takes a sequence of 9 to 11 items ({len(items)} given)")
        self = tuple.__new__(cls, items[:9])
        _slots_of(self).update(dict)
        _slots_of(self).update(zip(("tm_zone", "tm_gmtoff"), items[9:]))
        return self

    def __setattr__(self, name, value):
        raise AttributeError("readonly attribute")

    def __reduce__(self):
        return struct_time, (tuple(self), {"tm_zone": self.tm_zone, "tm_gmtoff": self.tm_gmtoff})

    def __repr__(self):
        return f"time.struct_time({', '.join([f'{name}={_repr_text(value)}' for name, value in zip(_FIELDS, self)])})"


for _index, _name in enumerate(_FIELDS):
    setattr(struct_time, _name, property(lambda self, index=_index: self[index]))


def _first_day(year, month):
    """Days from 1970 to the start of the month. The year is counted from March, which puts a leap day last."""
    year, month = divmod(year * 12 + month - 3, 12)
    return year * 365 + year // 4 - year // 100 + year // 400 + (153 * month + 2) // 5 - 719468


def _split(seconds, zone):
    seconds = time() if seconds is None else seconds
    days, rest = divmod(seconds.__floor__() if isinstance(seconds, float) else range(seconds).stop, 86400)
    if abs(days) > 784_000_000_000:
        raise OverflowError("timestamp out of range for platform time_t")
    year = 1971 + days * 400 // 146097
    while (new_year := _first_day(year, 1)) > days:
        year -= 1
    month = (days - new_year) // 31 + 1
    month += _first_day(year, month + 1) <= days
    date = (year, month, days - _first_day(year, month) + 1)
    return struct_time((*date, rest // 3600, rest // 60 % 60, rest % 60, (days + 3) % 7, days - new_year + 1, 0, zone, 0))


def gmtime(seconds=None, /):
    return _split(seconds, "GMT")


class _ThisYear(int):
    """When it is imported, `dateutil` notes the year. It adds to that and subtracts from it to guess the century of two digits."""

    def __add__(self, years):
        return gmtime().tm_year + years

    def __sub__(self, years):
        return self + -years


def localtime(seconds=None, /):
    if seconds is None and _is_building() and _frames()[-1][1].startswith("dateutil/"):
        return struct_time((_ThisYear(2027), 1, 1, 0, 0, 0, 4, 1, 0))
    return _split(seconds, "UTC")


def _items(moment):
    if not isinstance(moment, tuple) or len(moment) != 9:
        raise TypeError("Tuple or struct_time argument required")
    return [range(item).stop for item in moment]


def mktime(moment, /):
    year, month, day, hour, minute, second, _, _, is_summer = _items(moment)
    # The GNU C library takes summer time to be an hour ahead, even in a zone that has none.
    hour -= is_summer > 0
    return float((((_first_day(year, month) + day - 1) * 24 + hour) * 60 + minute) * 60 + second)


def _checked(moment):
    year, month, day, hour, minute, second, weekday, yearday, is_summer = _items(moment)
    for value, most, name in ((month, 12, "month"), (day, 31, "day of month"), (hour, 23, "hour"), (minute, 59, "minute"),
                              (second, 61, "seconds"), (weekday + 1, 2**31, "day of week"), (yearday, 366, "day of year")):
        if not 0 <= value <= most:
            raise ValueError(f"{name} out of range")
    return year, month or 1, day or 1, hour, minute, second, weekday % 7, yearday or 1, is_summer


def _iso_week(moment):
    """A week belongs to the year of its Thursday."""
    year, thursday = moment[0], _first_day(moment[0], 1) + moment[7] - 1 - moment[6] + 3
    year += (thursday >= _first_day(year + 1, 1)) - (thursday < _first_day(year, 1))
    return year, (thursday - _first_day(year, 1)) // 7 + 1


# Each gives a number with its width and padding.
_NUMBERS = {
    "Y": lambda it: (it[0], 1, "0"), "C": lambda it: (it[0] // 100, 1, "0"), "y": lambda it: (it[0] % 100, 2, "0"),
    "m": lambda it: (it[1], 2, "0"), "d": lambda it: (it[2], 2, "0"), "e": lambda it: (it[2], 2, " "),
    "H": lambda it: (it[3], 2, "0"), "k": lambda it: (it[3], 2, " "),
    "I": lambda it: (it[3] % 12 or 12, 2, "0"), "l": lambda it: (it[3] % 12 or 12, 2, " "),
    "M": lambda it: (it[4], 2, "0"), "S": lambda it: (it[5], 2, "0"), "s": lambda it: (int(mktime(it)), 1, " "),
    "u": lambda it: (it[6] + 1, 1, "0"), "w": lambda it: ((it[6] + 1) % 7, 1, "0"), "j": lambda it: (it[7], 3, "0"),
    "U": lambda it: ((it[7] + 6 - (it[6] + 1) % 7) // 7, 2, "0"), "W": lambda it: ((it[7] + 6 - it[6]) // 7, 2, "0"),
    "G": lambda it: (_iso_week(it)[0], 1, "0"), "g": lambda it: (_iso_week(it)[0] % 100, 2, "0"),
    "V": lambda it: (_iso_week(it)[1], 2, "0"),
}
_WORDS = {
    "A": lambda it: _DAYS[it[6]], "a": lambda it: _DAYS[it[6]][:3], "B": lambda it: _MONTHS[it[1] - 1],
    "b": lambda it: _MONTHS[it[1] - 1][:3], "p": lambda it: "AM" if it[3] < 12 else "PM",
    "P": lambda it: "am" if it[3] < 12 else "pm", "n": lambda _: "\n", "t": lambda _: "\t", "%": lambda _: "%",
}
_COMPOUNDS = {"c": "%a %b %e %H:%M:%S %Y", "D": "%m/%d/%y", "x": "%m/%d/%y", "F": "%Y-%m-%d", "T": "%H:%M:%S",
              "X": "%H:%M:%S", "R": "%H:%M", "r": "%I:%M:%S %p", "h": "%b"}


def _format(format, items, moment):
    pieces, at = [], 0
    while (start := format.find("%", at)) >= 0:
        pieces.append(format[at:start])
        at = start + 1
        while at < len(format) and format[at] in "-_^#0123456789EO":
            at += 1
        flags, letter = format[start + 1:at], format[at:at + 1]
        at += 1
        if flags not in ("", "-", "_", "0", "^"):
            _unsupported(f"the directive `%{flags}{letter}` of `strftime`")
        if letter in _NUMBERS:
            number, width, padding = _NUMBERS[letter](items)
            text = str(number).rjust(0 if flags == "-" else width, {"_": " ", "0": "0"}.get(flags, padding))
        elif letter in _WORDS:
            text = _WORDS[letter](items)
        elif letter in _COMPOUNDS:
            text = _format(_COMPOUNDS[letter], items, moment)
        elif letter == "Z":
            text = getattr(moment, "tm_zone", None) or ("" if items[8] < 0 else "UTC")
        elif letter == "z":
            offset = getattr(moment, "tm_gmtoff", None) or 0
            text = "" if items[8] < 0 else f"{'-' if offset < 0 else '+'}{abs(offset) // 3600:02}{abs(offset) // 60 % 60:02}"
        else:
            text = format[start:at]
        pieces.append(text.upper() if flags == "^" else text)
    return "".join(pieces) + format[at:]


def strftime(format, moment=..., /):
    if not isinstance(format, str):
        raise TypeError(f"strftime() argument 1 must be str, not {type(format).__name__}")
    moment = localtime() if moment is ... else moment
    return _format(format, _checked(moment), moment)


def asctime(moment=..., /):
    return strftime("%c", moment)


def ctime(seconds=None, /):
    return asctime(localtime(seconds))


def strptime(string, format="%a %b %d %H:%M:%S %Y", /):
    import _strptime

    return _strptime._strptime_time(string, format)
