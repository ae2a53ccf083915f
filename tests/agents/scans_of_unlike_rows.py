"""A scan gives each row its own fields, however like its neighbours' they are."""

from waypoint import rebind

USUAL = {"qty": 1, "a rather long field name": "text that is too long to be short", "in": {"a": [1.5]}}
ODD: list[object] = [
    {"qty": 1},
    {**USUAL, "more": None},
    dict(reversed(USUAL.items())),
    {"qty": 10**30, "a rather long field name": 'é\n"' * 9, "in": True},
    {"qty": -0.25, "a rather long field namE": "é", "in": []},
    {"qty": 1, 'qu"ote': 2},
    {},
    [USUAL],
    "qty",
    7,
]


def main() -> None:
    table = rebind("inventory")
    for kind, odd in enumerate(ODD):
        values = [USUAL] * 8 + [odd] * 4 + [USUAL, odd] * 3
        rows = [(f"unlike-{kind}-{at:02}", value) for at, value in enumerate(values)]
        for key, value in rows:
            table.put(key, value)
        print(repr(table.scan(f"unlike-{kind}-")) == repr(rows))
