# R10b. Bad disks during a move deleted a place's last copy, or left its learner with entries that the place had lost

**How it showed.** All three voters of a place died while its learner had a full copy. The move was cancelled as stalled, and the learner deleted the last copy. In another history two voters were emptied, and the operator accepted the loss.
The learner was ahead of the voter that was left. It kept those entries, and took no new ones until the move was cancelled.

**The cause.** The coordinator took a newcomer's copy for a spare one. And a learner cannot lead, so the group does not go on from its log, but Raft never replaces what a replica takes to be committed.

**The fix.** A move is not cancelled while its newcomer is up and no voter is, unless the newcomer is itself to leave. So `declare-lost` can salvage that copy. A replica whose loss was accepted says so in its recovery questions,
and a learner empties itself before it answers.

**The tests.** `crates/sim/src/regressions/halted_moves.rs`.

**The cost, and what is left.** One more byte in a recovery question. Accepting a loss also gives up what only a learner had. A move is still cancelled if its newcomer is silent while the voters are halted.
