# TF6: a name that is used again resets or swaps state

**Found by:** An independent tester (a model), on real processes.

**How it showed:** `TOTALS` was renamed, a new `TOTALS` was added, and the total was 1 for 501. Two exchanged locals exchanged their values.

**Cause:** A name counted as renamed only if it was gone, or no longer assigned.

**Fix:** The first fix compared whole lines. It missed a renaming whose lines were rewritten too, a renamed key of a dict, and a global that was set back to its first value.
Now each edited store that the agent may have run is paired with the new store that resembles it most, and state under a name that has moved is refused.
So is a new first value for anything that the agent may have assigned. [Entry 640](../decisions/640-what-an-agent-may-have-stored.md) has the design.
That still missed a numeric key, and a renaming beside a new store that resembled the old one. The lines that read the name now show both ([entry 761](../decisions/761-what-shows-a-renaming.md)).
The next miss was a writer and its reader that changed together under one name. Resemblance was then given up for a count of edits ([entry 825](../decisions/825-counting-edits.md)).

**Test:** `rule.rs`, `misplaced.rs`, two tests in `doubts.rs`, and pieces of `features.txt`, in `crates/conformance/tests/migration`.

**Cost:** After its first round, a loop's whole body counts as run, so some safe corrections in it are refused. `--keep-values` takes them.
