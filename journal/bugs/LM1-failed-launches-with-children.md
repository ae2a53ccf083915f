# LM1. Failed launches with children in cleanup killed every node

**Who found it.** An independent tester (a model).

**How it showed.** At 600 places, 12,000 launches failed while each had a child with a cleanup of 20 s. Every node was killed for memory, over and over.

**The cause.** Every place stored every home's list of cancellations: 7.2 million entries, which nothing counted.

**The fix.** That of LM4 ([decision 1020](../decisions/1020-cancellations-go-to-nodes.md)). All 12,000 now end, and the largest node had 308 MiB.

**The test.** `a_programs_cancellations_are_repeated_as_hints_and_stored_at_no_other_place`, in the transcripts, and `failures_at_200_places_leave_little_in_any_header` in the simulator.

**What it cost.** As for LM4.
