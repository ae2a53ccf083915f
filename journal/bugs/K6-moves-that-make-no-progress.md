# K6. A move over a cut link never ended, and 64 such moves stopped all repair.

**How it showed.** `node remove` waited for ever, and said nothing, when the leader could not reach the newcomer. Stuck moves to a new node also kept a dead node's replicas from being rebuilt.

The project's own records admitted or suspected this bug, and an independent review of them confirmed it before the round of fixes.

**The cause.** A move was cancelled only for a node that the coordinator could not hear, and one limit counted all moves.

**The fix.** A leader that misses a member asks the other replicas whether they hear it, and hands the leadership to one that does. It does the same for a member that is alive but makes no progress.
If a newcomer stays cut off or stalled, the coordinator cancels the move and prefers other nodes for a minute. Repairs have a limit of their own. `node remove` names the moves that it waits for.

**The tests.** Two scenarios in `sim/src/regressions/stalls.rs`, and the cases `known:move-over-a-cut-link` and `known:stuck-moves-block-repairs`. `.ci/run` now combines `--lasting-cuts` with `--overlapping-commands`.
Those operators can make a group that no protocol could serve, such as two live replicas with a cut between them, so the simulator mends just those links (`keep_cuts_bearable`).

**A gap, closed later.** A newcomer that was cut off from both other replicas *after* it had its slot never recovered, and was not replaced, because the coordinator still heard it.
It now reports that as a stall, and its slot moves on if the other two are sound. The test is `a_newcomer_that_is_cut_off_once_it_has_its_slot_is_replaced`.
And `node add` now says so if the new node ends up with less than its share, because it did without slots whose moves stalled.

**The cost.** One cut link between replicas now causes a transfer of leadership, and its ends send a small message every 2.5 s for each group. Up to 128 replicas may move at once. Reports have two new fields.
