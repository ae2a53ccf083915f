# R10e. One bad disk halted a place whose newcomer had heard late of its slot

**How it showed.** A survey found it, in seed 6101172 of `--replacements --overlapping-commands`. A node went down just as it was given the slot of another that was down. Before it returned, the slot began to
move on. It came back at the same time as a voter whose disk had been emptied, and the place and the map both halted, although the third replica had everything.

**The cause.** A blank replica took itself to be new only if it was the newcomer of the move in progress. By then this one was only the map's `unfilled` node ([R10d](R10d-newcomer-passed-for-accepted-loss.md)),
so it counted as a second emptied disk.

**The fix.** A blank replica is new whenever the map says that it has yet to recover. A newcomer that takes a removed node's slot without barriers must still count as a loss. It does not become `unfilled`,
because its slot is refilled and not moved.

**The test.** `a_newcomer_that_hears_late_of_its_slot_is_no_second_bad_disk`, in `crates/node/src/replica/tests/provenance.rs`. The seed passes too. `crates/model` does not have the map's `unfilled`.

**The cost.** None.
