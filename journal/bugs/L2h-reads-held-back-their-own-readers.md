# L2h. Many agents that read a row at their launch's home waited for ever, with no fault.

**How it showed.** 20,000 children each read one row of 4 KB through `resource`, and the table was at their launch's home. None of them ended, and the owner's other launches at that home were refused.
A restart did not help, but `cancel` did. The same happened if the children never left the home.

A review of the core found it.

**Cause.** Three limits waited for each other in a circle. The table calls counted in the same backlog as posts, and 15,000 of them filled it. So a step that would end, print or send was held, with its answer unused.
At 16 MiB of unused answers the agents' place accepted no more ([L2](L2-copies-of-one-answer.md)). The home then had too many answers on their way, and put off the table calls.

**Fix.** A call that may be put off for the size of its answer, which is a `get`, an `add` or a `scan`, no longer counts in that backlog (`place/src/state/outbox.rs`). An agent has at most one, and it still counts in the account of memory.
The other calls never wait for answers, and a `put` may be large, so they count as before. The launch then ended in 3 s.

**Tests.** The two tests `many_agents_can_read_a_large_row_...` in `crates/place/tests/transcripts/flow.rs`, and the case `places:many-read-at-their-home`.

**Cost.** Reads that wait at a launch's home no longer slow its other steps, just as reads at any other place never did.

## L2k, which is open

A review of the fix found what that costs. On hosts of 1 GB, a parent that spawned 99,000 children of 8 KB, each of which read a large row at the home, used to finish. It now fails with `BudgetExceeded`, because
the children pile up. It always did so if the table was at any other place. We kept the fix, because the old bug needed a fifth of the children, on any host, and never ended.

The reads could hold only those steps that have no large answer to use. We did not build that. Such a step may be the one that would free the room which a reader's step needs, and the circle would then be back.
Holding only steps that spawn avoids that, but a long step is held before anyone knows what it does.
The test, which is expected to fail, is `a_parent_spawns_no_faster_than_its_children_can_read_at_their_home`.

**Since then.** L2k is closed by credits: see [145](../decisions/145-senders-wait.md).
