from collections import Counter
from collections.abc import Iterator, Mapping, MutableMapping, MutableSet, Sequence, Sized
import typing


class Shelf(MutableMapping):
    def __init__(self): self.bins = {}
    def __getitem__(self, key): return self.bins[key.lower()]
    def __setitem__(self, key, value): self.bins[key.lower()] = value
    def __delitem__(self, key): del self.bins[key.lower()]
    def __iter__(self): return iter(self.bins)
    def __len__(self): return len(self.bins)
    def __repr__(self): return "shelf"


shelf = Shelf()
shelf.update({"Nut": 3}, BOLT=4)
print(shelf.setdefault("Pin", 1), shelf.pop("NUT"), shelf.get("nut"), "Bolt" in shelf)
print(shelf.keys(), list(shelf.items()), 4 in shelf.values(), shelf.keys() & {"pin"})
print(shelf == {"bolt": 4, "pin": 1}, dict(**shelf), Counter(shelf))
print(isinstance(shelf, Mapping), isinstance(shelf, Sequence), issubclass(Shelf, Sized), issubclass(dict, Mapping))


class Squares(typing.Sequence[int]):
    def __len__(self): return 4
    def __getitem__(self, index): return range(4)[index] ** 2


print(list(reversed(Squares())), Squares().index(4), Squares().count(9), 5 in Squares())
for subject in shelf, Squares(), {}:
    match subject:
        case {"pin": count}: print("pins", count)
        case [first, *rest]: print(first, rest)
        case Mapping(): print("another mapping")


class Tags(MutableSet):
    def __init__(self, tags=()): self.tags = list(dict.fromkeys(tags))
    def __contains__(self, tag): return tag in self.tags
    def __iter__(self): return iter(self.tags)
    def __len__(self): return len(self.tags)
    def add(self, tag): self.tags += [tag] * (tag not in self)
    def discard(self, tag): self.tags = [each for each in self if each != tag]


tags = Tags("abc")
tags ^= "cd"
print(list(tags), list(tags - {"a"}), list({"z"} | tags), tags == set("abd"), {"a"} < tags)


class Unfinished(Iterator):
    pass


for attempt in Unfinished, lambda: {shelf}, lambda: reversed(shelf):
    try:
        attempt()
    except TypeError:
        print("TypeError")
