# R10b. Bad disks during a move deleted a place's last copy, or left its learner with entries that the place had lost

**How it showed.** All three voters of a place died while its learner had a full copy. The move was cancelled as stalled, and the learner deleted the last copy. In another history two voters were emptied, and the operator accepted the loss.
The learner was ahead of the voter that was left. It kept those entries, and took no new ones until the move was cancelled.

Who found it was not recorded.

**The cause.** The coordinator took a newcomer's copy for a spare one. And a learner cannot lead, so the group does not go on from its log, but Raft never replaces what a replica takes to be committed.

**The fix.** A move is not cancelled while every voter is down or reports that it lacks entries, unless the newcomer has been removed by force. So `declare-lost` can salvage that copy.
At first that held only while the newcomer was up and staying, and no voter was up. A newcomer that had been silent then still deleted the last copy when it returned.
A replica whose loss was accepted says so in its recovery questions,
and a learner empties itself before it answers.

**The tests.** `crates/sim/src/regressions/halted_moves.rs`, and `only_a_voter_or_a_forced_removal_ends_a_move_whose_newcomer_may_have_the_last_copy` in `crates/map/src/arrange.rs`.

**The cost.** One more byte in a recovery question, and one more list in a node's report. Accepting a loss also gives up what only a learner had.
If every voter has lost its data and the newcomer is down, the voters wait for its answer, and do not show as halted until it returns or is removed by force. A newcomer that is to leave waits for a voter too.
