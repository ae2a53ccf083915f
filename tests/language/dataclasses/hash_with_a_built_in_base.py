"""A hashable dataclass is hashed by its fields, even if it inherits from a built-in type with a hash of its own or none."""

from dataclasses import dataclass

for base in list, dict, set, str, int, tuple, float, frozenset, bytes:

    @dataclass(frozen=True)
    class Row(base):
        number: int

        def __new__(cls, number):
            return base.__new__(cls)

    print(base.__name__, hash(Row(1)) == hash((1,)), len({Row(1), Row(2), Row(1)}))
