"""A directory that is put first in `sys.path` is searched first."""

import sys

sys.path.insert(0, "next_year")
import tariff


def main():
    return tariff.RATE


# It may be `Unsupported`.
# CPython 3.11 gives: 4
