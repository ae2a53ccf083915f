# Forgotten names are kept as ranges

## The problem

A forgotten batch's name must be refused for ever, or a late request could run its launches again. So every place keeps it, and each `waypoint run` added a random one.
Reading the code showed this. By the ledger's count, a million runs would have left 68 MB at every place.

## The design

A place keeps names that end in consecutive numbers as one range. `run` asks a node for its name. Each node draws a random series for each owner when it is first asked after a start, and counts in memory.
In a test, 10,000 names in a shuffled order take one entry. Owners' own names, such as `day-41`, gain in the same way.

What still grows is one entry for each start of a node that an owner then runs through, and one for each gap. A gap is a run whose batch is kept because it failed, or a name that was never launched into.

## Options

Only the chosen design was built.

| option | why not |
|---|---|
| A counter in the metadata group | No launch may wait for that group. |
| A counter at a place | It costs a commit, and after a loss or a restore it could give a name twice. |
| A counter in the client's directory | The directory may be read-only, or copied to other machines. |
| Names that expire | Safety would depend on clocks. |
