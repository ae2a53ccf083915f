# P1i. A line that a home has read can follow from one that is lost afterwards

**How it showed.** In a transcript. A child printed `ordered` and wrote a row, at a place that was cut off from the home. `main` read the row, travelled on, and printed `confirmed`, which the home read.
The child's place was then lost with its letter. `output` has `confirmed` without `ordered`, and the launch fails with `PlaceLost`.

When we fixed [P1h](P1h-one-rule-for-restored-output.md), we found it.

**Cause.** A home orders letters by machine, by birth and by the messages that it passes on. It does not see rows. With no loss, the two lines would come in the order of their letters' arrival too.
The same holds for the letters that a stand-in reads before the loss recovery judges their launch.

**Why it is not fixed.** The line is in `output` before any loss is known, and a reader may have seen it. To hold it back, every row would have to carry the letter counts of the machines that led to it. That was not built.

**The test** is `a_line_that_its_home_has_read_does_not_follow_from_one_that_is_lost_later`, in `transcripts/launches.rs`, which is expected to fail.

**Since then.** Closed by stamps: see [146](../decisions/146-causal-stamps.md).
