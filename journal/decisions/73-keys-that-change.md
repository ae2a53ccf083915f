# Keys that change, and differences that could be caught

## A hop could be observed

A table's hash index is not part of an image, and was rebuilt from the keys after a restore. If a program changed a field of a dataclass that was in a set,
`in` gave `False` before a hop and `True` after it. Tables of up to eight entries have no index, so they disagreed with CPython even without a hop.
A frozen dataclass has the same problem through `object.__setattr__`, and so has a tuple that contains either kind.

Only the chosen option was built. The others were rejected by reasoning.

| option | |
|---|---|
| Store each key's hash as a number | A field may be an object that is hashed by its address, which changes with a hop. The hash function would also become part of the image format. |
| The same, but give all such objects one hash | A table of `Edge(source, target)` keys would take quadratic time. |
| Refuse to change an instance that has ever been a key | Every assignment to an attribute would need a check, and taking a key out, changing it and putting it back is legal. |
| **Store a snapshot: a flat tuple of the values that were hashed** | It costs a tuple for each key that contains a dataclass, and nothing for any other key. It is an ordinary value, so a hop renumbers it like the rest. |

When objects get ids that survive a hop, the snapshot can become a number.

The same search found three related faults. `set.pop` and `dict.popitem` looked their key up again, and so could fail to remove it. Two keys that
had become equal were found in the order of the index, which depends on its history. And giving a class `__eq__` made rebuilding the index fail for
tables that already held its instances. CPython also uses stored hashes when it combines or compares two tables. That is `Unsupported` if a key has changed.

## Annotations

A class's `__annotations__` held source text where CPython has types. Making the whole attribute `Unsupported` would have broken programs that only list the
names, which were right. So it is now a subclass of `dict` that gives its keys and refuses its values. `dict.values(cls.__annotations__)` still gets past it.

## `heapq.nlargest`

It sorted its input, which gives CPython's answer only for a total order. It now makes the same comparisons as CPython, and so do `nsmallest` and `Counter.most_common`.
