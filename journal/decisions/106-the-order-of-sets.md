# Sets of numbers iterate in CPython's order

Real programs print sets of numbers, or pop from them, and their authors have seen only one order. Ours was insertion order, so such programs silently gave other output.

CPython's order is that of the slots of its hash table. It depends on every insertion, removal and resize, and on which operation made the set.

## The design

Only the chosen option was built. The others were rejected by reasoning.

| option | |
|---|---|
| Keep insertion order, and replay it when the set is iterated | Removals leave marks that steer later insertions, so the whole history would have to be kept. |
| Keep a second table of slots beside the entries | Iteration, `repr`, the fast tier and every bulk copy would each need a second path. |
| Use CPython's table for every set | A string's slot changes from run to run in CPython, so nothing is gained, and sets of strings would grow. |
| **Make the entries of a set of numbers be the slots** | A table could already have holes, so no code that reads a set changed. |

A lookup of a small integer probes the slots, and needs no index. Such a lookup costs no fuel, and a program can make all its keys collide, so after 40 probes it turns to the index.

## What went wrong

`tests/oracle/set_order.py` writes random programs of 300 set operations, and compares every order with CPython's. The first version differed in 2 of 40 programs:
`a.intersection_update(a, a)`, and adding keys with their own `__hash__` to an empty set, which CPython does by copying. After those fixes, 150 of 150 agreed.

- The compiler matters too. CPython builds a display of three or more constants as a frozenset, builds that again from its own order, and then copies it.
- It folds `2**3` into a constant but not `2**70`, which changes how the display is built. A handwritten test found that.
- No frozenset remembers its hash here. Placing deeply nested frozensets therefore took exponential time, and CPython's `test_set` timed out. They now keep insertion order.

## What it costs

These are millions of instructions, counted by Cachegrind.

| | CPython | before | after |
|---|--:|--:|--:|
| add and look up 100,000 integers, ten times | 1,523 | 2,782 | 3,307 |
| 300,000 unions of tiny sets | 1,023 | 2,161 | 3,282 |
| add 490,000 pairs | 775 | 2,048 | 2,995 |

An empty slot counts 40 bytes against the memory budget, like an entry, and takes one byte in an image. A table has 1.7 to 8 slots for each member, so a set of numbers
counts for that many times its earlier size.

Of `test_set`, 516 methods pass, 67 are `Unsupported` and 10 fail. Six of those expect garbage to be collected, and four count the calls of `__hash__`.
