# H2. Unread messages, or rows, grew until the cluster was down for good

**How it showed.** An agent sent 1 MB to each of many sleeping children, or wrote a new row of 1 MB at each step. The nodes were killed for memory at every start.

An independent review of runaway programs reported this bug before the round of fixes.

**Cause.** Neither mailboxes nor tables were counted, and no limit stopped a step or a letter for the sake of its node.

**Fix.** Both are in [the account of memory](H1-agents-that-keep-spawning.md). A home gives no verdict on a letter that does not fit, so its sender is held back. The
limit on unsettled letters now applies to each owner, so that this holds up nobody else. A write through `resource` is treated in the same way, and a client's is refused.

**Test.** `a_launch_that_fills_mailboxes_is_stopped` and the two tests of rows after it in `crates/place/tests/transcripts/room.rs`, and the cases `runaway:full_mailboxes` and `runaway:endless_rows`.

**Cost.** A letter that is put off is sent again. The first fix dropped the states that a full home had no room for, which [H2b](H2b-states-that-stay.md) has mended. Records, states and packets have new fields.
