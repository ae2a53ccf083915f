"""A key keeps the hash that it had when it was inserted, also when its table is saved and restored."""

from dataclasses import dataclass


@dataclass(unsafe_hash=True)
class Tag:
    value: object


@dataclass(frozen=True)
class Sealed:
    value: object


class Node:
    pass


def change_and_restore(others, old, new, wrap=lambda key: key):
    tag = Tag(old)
    key = wrap(tag)
    members = {*range(others), key}
    tag.value = new
    print(key in members, wrap(Tag(old)) in members, wrap(Tag(new)) in members, key in members.copy())
    tag.value = old
    print(key in members, wrap(Tag(old)) in members, key in members.copy())
    tag.value = new
    members.add(wrap(Tag(new)))
    print(len(members) - others)
    while members:
        members.pop()


for others in (0, 12):
    change_and_restore(others, 1, 2)
    change_and_restore(others, Node(), Node())
    change_and_restore(others, "a string that needs an object", (1.5, None), lambda tag: (0, Sealed(tag)))

    sealed = Sealed(1)
    table = dict.fromkeys([sealed, *range(others)], "old")
    object.__setattr__(sealed, "value", 2)
    print(table.get(Sealed(1)), table.get(Sealed(2)))
    table[Sealed(1)] = "new"
    object.__setattr__(sealed, "value", 1)
    print(table[Sealed(1)], len(table) - others)
    object.__setattr__(sealed, "value", [])
    print(5 in table, Sealed(7) in table, [table.popitem() for _ in range(len(table))][-1])

# Removing keys leaves holes, which a later insertion closes.
tags = [Tag(number) for number in range(16)]
table = dict.fromkeys(tags)
tags[15].value = 99
for tag in tags[:12]:
    del table[tag]
table["last"] = None
print(Tag(99) in table, Tag(14) in table, Tag(14) in table.copy())
tags[15].value = 15
print(Tag(15) in table, len(set(tags) & set(table)), Tag(3) in set(tags) - set(table))

# A class that stops being hashable does not spoil the tables that hold its instances.
few, many = {Node(), 5}, {Node(), *range(12)}
Node.__eq__ = lambda self, other: False
print(5 in few, 50 in few, 5 in many, 50 in many)
