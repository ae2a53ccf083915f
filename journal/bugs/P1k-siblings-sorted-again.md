# P1k. After a home was lost, the lines of two children were sorted by child

**How it showed.** A review of [P1j's fix](P1j-a-child-before-its-parent.md), which caused it, found it. Two children printed 0 to 5 in turn, and `output_after_gap` had `1 3 5 0 2 4`.

**The cause.** If the parent's letter arrived last, all its children's letters took its time, and so lost their own order.

**The fix.** The letters are merged. The next is always the earliest to arrive among those that may come next.

**The test** is the case `promises:siblings-in-turn`.

**What it cost.** Nothing.
