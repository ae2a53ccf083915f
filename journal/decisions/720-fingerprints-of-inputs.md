# A repeat must begin with the same ids

## The problem

[Entry 571](571-attempts-count-launches.md) compared only the number of launches, so another input with the same first id could stand for a dead launcher ([KN12b](../bugs/KN12b-another-input-with-the-same-first-id.md)).

## The design

Each report and each request to launch has the count of the ids that were read, and the sum of their hashes. The server appends that to the launcher's name, count first. Places already keep the greater of two names,
so they keep the latest, and no stored type changes. Leaders of ca691e6b would not find such a namesake, so the server does it only at format 14, and tells clients so.

Entry 571 rejected a hash because a repeat would have to wait for every place. Now only a launcher that has found a namesake asks them, after its last launch, and for at most 5 s. After that it goes by the keepers.

## Options

Only the chosen design was built.

| option | why not |
|---|---|
| The hash in `beat`, which old nodes pass on | A beat is only in a leader's memory, and does not travel with launches. |
| The hash in `attempt` | An exact count leaves too few of its 32 bits. |
| A new field in the tag | Claims, launch records, letters and handovers would all need a second layout. |
| A sample of the ids, which a repeat must contain | It would allow lines that are inserted, but would miss a small difference in a large input. |
| Report before each request to launch | Plain work would wait for one more commit. |

## What remains

A repeat with lines inserted among those that were read, or taken out, leaves `results --wait` at exit 1, and needs `--as` or `close`. That is a false alarm, and not a false success.
Two inputs that agree as far as the first was read cannot be told apart.
