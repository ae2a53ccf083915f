"""Dataclasses that differ are different keys, even if a field is a property."""

from dataclasses import dataclass


@dataclass(unsafe_hash=True)
class Sku:
    code: str

    @property
    def code(self):
        return self._code

    @code.setter
    def code(self, text):
        self._code = text.upper()


def main():
    totals = {}
    for code, count in ("bolts", 1), ("nuts", 2), ("BOLTS", 4):
        totals[Sku(code)] = totals.get(Sku(code), 0) + count
    return sorted(totals.values())


print(main())
