"""These differ between releases of Python, and must be as in 3.11."""

import email.utils
import http
import inspect
import re
import statistics
import traceback
import typing
import urllib.parse
import warnings


def outcome(function, *args, **keywords):
    try:
        return str(function(*args, **keywords))
    except Exception as error:
        return type(error).__name__


def optional(count: int = None):
    pass


def main():
    warnings.simplefilter("error")
    noted = ValueError("short")
    noted.add_note("at depot-3")
    return [
        outcome(re.split, ",", "a,b,c", 1),
        outcome(traceback.format_exception_only, noted),
        outcome(email.utils.parsedate_to_datetime, "soon"),
        outcome(urllib.parse.urlunsplit, ("file", "", "a", "", "")),
        outcome(typing.get_type_hints, optional),
        round(statistics.NormalDist(10, 2).samples(1, seed=1)[0], 6),
        hasattr(inspect, "get_annotations"),
        hasattr(http, "HTTPMethod"),
    ]


print(main())
