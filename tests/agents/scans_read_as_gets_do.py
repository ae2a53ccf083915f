"""A scan reads like rows by a quicker way, which must give what `get` does."""

from decimal import Decimal

from waypoint import rebind

NUMBERS = """0 -7 0.0 -0.00 0.00001 19.90 -1200.500 99999999999999999 999999999999999999 9223372036854775808
0.1234567890123456 123456789012345.6 9007199254740.993 1E+3 1.50E-30""".split()
TEXTS = ["x" * length + end for length in (0, 14, 15, 16, 23, 24, 25, 31, 32) for end in ("", "é", '"', "\x7f")]


def main() -> None:
    exact, floats = rebind("inventory", decimals=True), rebind("inventory")
    for at, value in enumerate([*map(Decimal, NUMBERS), *TEXTS]):
        exact.put(f"like-{at:02}", {"first": value, "last": value})
    for table in exact, floats:
        rows = table.scan("like-")
        print(len(rows), repr(rows) == repr([(key, table.get(key)) for key, _ in rows]))
        for key, row in rows:
            table.put(key, row)
        print([str(row["last"]) for _, row in exact.scan("like-")] == NUMBERS + TEXTS)
