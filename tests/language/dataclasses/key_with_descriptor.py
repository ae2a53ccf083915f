"""Frozen dataclasses that differ are different keys, even if a descriptor checks a field."""

from dataclasses import dataclass


class Positive:
    def __get__(self, instance, owner):
        return 1 if instance is None else instance.__dict__["_kg"]

    def __set__(self, instance, value):
        instance.__dict__["_kg"] = abs(value)


@dataclass(frozen=True)
class Load:
    kg: int = Positive()


def main():
    return len({Load(10), Load(20), Load(10)})


print(main())
