"""A top level cannot catch the refusal of the clock or of chance, and carry on with a fallback."""

import datetime

try:
    CUTOFF = datetime.date.today()
except Exception:
    CUTOFF = datetime.date(2000, 1, 1)


def main():
    return CUTOFF.year > 2000


# It may be `Unsupported`.
# CPython 3.11 gives: true
