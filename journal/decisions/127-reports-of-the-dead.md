# 127. A voter that has stopped answering does not vouch for a copy

**The problem.** A move must not be cancelled while its newcomer may have the last copy, so the coordinator requires a report from a voter that has one.
After a change that only shifted the simulator's timing, `a_move_is_not_cancelled_while_a_silent_newcomer_may_have_the_last_copy` failed: the newcomer's copy was deleted with every voter down.

We ran its script with 60 timings and printed the metadata group's log. In 9, the move was cancelled after the last voter had died. A report stayed valid until its node counted as silent.
The other voters had died earlier and were found silent first, which cancelled the move on the strength of that report. The voter's disk was sound in the test, but it need not be.

**The options.**

| option | |
|---|---|
| Drop a report as soon as its node owes another | Not built. Every rule reads the reports, and a slow node would then seem unsound to all of them. |
| Count a copy only if its node owes no answer from an earlier round | Chosen: `Survey::overdue`. A move waits one more round for a voter that is merely slow. |

A voter may still die just after its answer. That is one round instead of a whole timeout, and no coordinator could tell it from a death just after the edit.
The regression passes unchanged, and the map's unit test has the overdue voter. We did not repeat the 60 timings.
