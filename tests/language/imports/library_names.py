import collections.abc
import math
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    import socket
    from pathlib import Path


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def missing():
    from math import missing


attempt(missing)
attempt(lambda: math.missing)
attempt(lambda: Path)
print(hasattr(math, "missing"), isinstance([], collections.abc.Sequence))
