"""A table of decimals needs no `import decimal`."""

from waypoint import rebind


def main():
    return str(rebind("inventory", decimals=True).add("a", 0.5))


# CPython 3.11 gives: "0.5"
