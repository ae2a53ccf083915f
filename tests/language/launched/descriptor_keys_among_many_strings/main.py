"""A dict with 30,000 string keys takes 30,000 keys whose fields are descriptors."""

from dataclasses import dataclass


class Stored:
    def __get__(self, instance, owner=None):
        return 0 if instance is None else instance._number

    def __set__(self, instance, value):
        instance._number = value


@dataclass(unsafe_hash=True)
class Key:
    number: int
    weight: int = Stored()


def main():
    totals = dict.fromkeys([f"{number:01000}" for number in range(30_000)])
    for number in range(30_000):
        totals[Key(number)] = number
    return len(totals)


# CPython 3.11 gives: 60000
