# 804. A crate for the first release's state

## The problem

`place/src/legacy/v10/` was 6,700 frozen lines with the same names as the live code. Every search found both, and a careless replacement could change what an old record does.

## The options

It shares ids, trails, deltas and the encoding with the live code, and `place` must depend on it.

| | |
|---|---|
| Copy the shared types into the frozen crate | Wholly frozen, but every id in the converters would need a conversion. |
| Move the converters too, into a crate above `place` | They build the live state's private fields, and a replica converts as it applies a record. |
| **A small crate beneath both** | `waypoint-primitives` has the 560 shared lines, and `waypoint-place-v10` the frozen ones. The pins notice a change to either. |

The converters stay in `place`, so that a change to a live type still fails to compile there. I did not measure the build: the review put this code at 6% of `place`.
