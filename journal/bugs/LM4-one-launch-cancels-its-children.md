# LM4. One launch that cancelled its children put every node into a loop of crashes

**Who found it.** An independent tester (a model).

**How it showed.** At 600 places on hosts of 1 GiB, one launch cancelled 20,000 children by their handles. Every node was killed for memory, again after each restart.

**The cause.** One small record made each replica copy the home's whole list of cancellations for every place.

**The fix.** A home repeats its list as hints, which a node keeps once, and letters have only what an owner waits for ([decision 1020](../decisions/1020-cancellations-go-to-nodes.md)). The launch now ends, and the largest node had 165 MiB.

**The test.** `a_programs_cancellations_are_repeated_as_hints_and_stored_at_no_other_place`, in the transcripts, and `the_letters_for_an_owners_cancel_list_only_that_launch`.

**What it cost.** A cancellation whose first hint is lost arrives after 2 to 10 s, and not after 1 s. While its home is down, a program's cancellation is not repeated.
