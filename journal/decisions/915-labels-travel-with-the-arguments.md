# Labels travel with the arguments

**Problem.** A launch had no labels and no times, so nobody could ask "which of this customer's launches failed?". Labels may take 5 KB. They must be in the launch record and the outcome,
count in the comparison of a repeated launch, and outlast the loss of the home. Formats may only grow at the end of an enum or of a list of options.

| option | cost on a hop | after the loss of the home | |
|---|---|---|---|
| An option of `Terms` | Up to 5 KB in every record and offer, since each agent carries its terms. | Kept only while an agent lives. | Rejected. |
| The same, taken off when the launch starts | None. | Lost. `Claim` and `KnownLaunch`, from which a record is rebuilt, have no list of options. | Rejected: `results` would show `{}`, which is a wrong answer. |
| Attached to the front of the arguments | None. | Kept, by the code that keeps the arguments. | Chosen. |

These were compared by reading the code, and only the last was built. The arguments already pass through the claim, its copy at a witness, the salvage of a replica and the rebuilt record,
and are counted for room at each. A first byte that no JSON has marks labels, and the home and `Resident::first_of` take them off. The price is that one field has two meanings, and that a conflict cannot
say whether the arguments or the labels differ, because `Fingerprint` cannot grow either.

The start, the end and the labels are one option of the record, which moves to the outcome. The times come from the state's own clock, so every replica has the same. A rebuilt record has no start.
`HeldLaunch` cannot grow, so held launches get their labels by a second form of the command that lists them.
