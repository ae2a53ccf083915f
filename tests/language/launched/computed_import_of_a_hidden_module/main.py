"""A file of the program that has the name of a standard module is the one that `import_module` finds."""

import importlib

PALETTE = importlib.import_module("colorsys")


def main():
    return hasattr(PALETTE, "DEPOTS")


# It may be `Unsupported`.
# CPython 3.11 gives: true
