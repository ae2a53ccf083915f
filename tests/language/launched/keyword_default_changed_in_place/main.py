"""A function reads its `__kwdefaults__` at each call."""

from dataclasses import dataclass, field


@dataclass
class Parcel:
    zone: str = field(default="north", kw_only=True)


def main():
    Parcel.__init__.__kwdefaults__["zone"] = "south"
    return Parcel().zone


# CPython 3.11 gives: "south"
