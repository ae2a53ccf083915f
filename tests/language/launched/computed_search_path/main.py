"""A function adds a directory whose name it computes to `sys.path`, and then imports a module from elsewhere."""

import sys


def main(year=2027):
    sys.path.insert(0, f"rates-{year}")
    import tariff

    return tariff.RATE


# CPython 3.11 gives: 3
