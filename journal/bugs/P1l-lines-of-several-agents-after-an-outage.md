# P1l. After an outage of the home, the lines of several agents may be out of order

**How it showed.** A review of [P1k's fix](P1k-siblings-sorted-again.md) found it. Two children printed 0 to 5 in turn while their home was down. After its loss, `output` was `0 2 4` and `output_after_gap` was `1 3 5`. After a mere outage, `output` was `1 3 5 0 2 4`. Both are older than that fix.

**The cause.** A home reads a machine's waiting letters as soon as that machine is announced. Letters do not say which letters of other machines they follow from, and places send theirs again in any order.

**What is fixed.** Letters that have waited for the same one are now merged by arrival ([P1m](P1m-letters-that-waited-for-the-same-one.md)). That cures the second form if the children were born in one step.
If two letters announce them, the first child's lines are in `output` before the second child's letters can be read.

**What else was tried.** We made a letter wait while an earlier one from the same place could not be read. That put the lines in order after an outage. But one letter that was stuck at a third place then
held up the messages of agents that had nothing to do with it, for as long as that place was cut off. We did not keep it. `a_letter_that_cannot_be_read_yet_holds_up_no_other_agent` fails with that change.

Holding back only the lines was not built. A line would then be missing from `output` although its letter has been read, and both traces and the restoring of a lost home's output rely on the opposite.
Neither change would order letters that arrive in the wrong order.

**The tests**, which are expected to fail, are the case `promises:siblings-born-apart` for a loss, and `letters_that_have_waited_for_different_ones_are_read_in_the_order_of_their_arrival`,
in `crates/place/tests/transcripts/launches.rs`, for an outage.

**Since then.** Closed by stamps: see [146](../decisions/146-causal-stamps.md).
