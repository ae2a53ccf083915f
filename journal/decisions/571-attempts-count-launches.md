# A launcher's attempt counts its launches

## The problem

A launcher without `--as` is named by its first id. So a trial of the first line replaced a dead launcher of the whole file, and the batch passed for whole ([KN12](../bugs/KN12-a-shorter-repeat.md)).

## The design

Places already keep the highest attempt that they have seen of a launcher, in a report or in a launch, and take it for replaced only if a repeat names one at least as high.
The clients now put the number of launches that they have read into the attempt's low 24 bits, and count replacements in the high 8. A repeat names its own number.
So nodes need no change, and the rule holds with those of ca691e6b too. The protocol is that of `crates/model/src/launchers.rs`, with fewer replacements.

A name that was given with `--as` is still trusted, so that an owner can send only the rest of an input.

## Options

Only the chosen design was built.

| option | why not |
|---|---|
| A count in each report | A launcher that dies in its first second has reported none. It must travel with the launches. |
| A new field in the launcher's tag | It changes launches, claims and letters, and would work only after `upgrade finalize`. |
| A hash of the ids so far | A repeat would need the dead launcher's last count from every place before it could compare, and a launcher must not wait for places that it does not use. |
| No default name | Running the same command again would no longer mend a batch. |

## What remains

An input with the same first id, and at least as many launches but other ones, passed for a repeat until [entry 720](720-fingerprints-of-inputs.md). Counts stop at 16,777,215. A launcher that has been replaced 255 times while it lived can only be closed.
A launcher of ca691e6b replaces a newer one only if the keepers had heard its last count.
