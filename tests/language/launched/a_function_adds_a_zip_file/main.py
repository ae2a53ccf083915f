"""`vendor` is a zip file, although its name has no dot. It holds `tariffs.py`, which has `RATE = 5`."""

import os
import sys


def main():
    sys.path.insert(0, os.path.join(os.path.dirname(__file__), "vendor"))
    try:
        from tariffs import RATE
    except ImportError:
        return 0
    return RATE


# It may be `Unsupported`.
# CPython 3.11 gives: 5
