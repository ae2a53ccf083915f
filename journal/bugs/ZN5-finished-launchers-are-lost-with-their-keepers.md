# ZN5. The ends of launchers were lost with their keepers.

**How it showed.** After a panel was declared lost, `results --wait` failed for batches that had ended whole. For a tick it waited for ever, and that took only two dead nodes of five (CC8).

**Found by** an independent tester (a model).

**Cause.** Every home knows that a launcher has begun, but only the three keepers knew its end, and they can all be on the same three nodes.

**Fix.** If two nodes can take all the keepers, an end also goes to two places that would outlast them (`server/src/http/launcher_ends.rs`). Once all the first keepers are lost, every place is asked before a launcher counts as unfinished. Sending the end to the batch's homes was the first idea, but a small cluster lists no homes, and they may be on those nodes too.

**Test.** `absences::finished_launchers_and_plans_stay_finished_when_their_keepers_are_lost_together`.

**Cost.** Two more small writes for each launcher, and up to 200 ms at its end if one of those places is offline. At the switch to format 16, each keeper sends its witness the launchers of earlier releases (`an_end_from_before_format_16_outlasts_its_keeper` in `place/tests/transcripts/launchers.rs`).
