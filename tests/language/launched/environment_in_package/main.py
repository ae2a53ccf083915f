"""A package of the program's own does not take a variable that is set for one that is not."""

import company.settings


def main():
    return company.settings.HAS_PATH


# It may be `Unsupported`.
# CPython 3.11 gives: true
