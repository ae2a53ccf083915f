# LM3. Failures with one child each slowed a cluster of 600 places fortyfold

**Who found it.** An independent tester (a model).

**How it showed.** 10,000 launches that failed with a sleeping child ended 20 to 50 times more slowly than those whose child had returned.

**The cause.** A home with any cancellation left after a second wrote to every place. Those letters made the cluster slow, which left more cancellations.

**The fix.** That of LM4 ([decision 1020](../decisions/1020-cancellations-go-to-nodes.md)). The two batches now end at 1,280 and 1,353 launches a second, in a debug build on a busy machine.

**The test.** `a_programs_cancellations_are_repeated_as_hints_and_stored_at_no_other_place`, in the transcripts.

**What it cost.** As for LM4.
