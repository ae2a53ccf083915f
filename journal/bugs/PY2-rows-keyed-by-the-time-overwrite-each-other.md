# PY2. Rows that one step keys by the time overwrite each other.

A step wrote 50 rows under `time.time_ns()`, `datetime.now()` or `now()`. Four were left, with no error. Release 0.3 kept them all.

**Found by** an independent tester (a model).

**Cause.** [Decision 811](../decisions/811-a-clock-that-stands-still.md) made the clock stand still after a step's fourth reading, so that the step would stay within its ticket.

**Fix.** Each reading is a microsecond after the last. A step that outruns its ticket claims the span of its readings (`place/src/leader/spans.rs`), and tickets grow to what steps have needed. See [decision 1060](../decisions/1060-a-microsecond-for-each-reading.md).

**Test.** `transcripts/readings.rs`, and the simulator's `--auditors`.

**Cost.** A step that stamps 100,000 rows takes 0.1 s of its place's time, for which other steps that read the time wait. A new program's step that reads the time over 2,000,000 times and acts now fails.

## Transaction blocks

Two blocks that ran side by side, and each read the time more than four times, shared times. So did a block and an ordinary step. A rehearsal commits in its database, so no gate can check its readings afterwards.

**Fix.** A rehearsal that outruns its ticket goes on to its end, is rolled back, and runs again with a ticket as wide as it has needed. A block's ticket counts as read from the start, and avoids claimed spans and an earlier leader's times.
A counter that rehearsals share with their leader was rejected: it would put a lock on every step's ticket.

**Test.** `transaction_blocks_that_run_side_by_side_share_no_time` and `later_blocks_get_the_time_that_one_has_needed`.

**Cost.** A block that reads the time over 64 times runs twice. Of those that read it 5 to 64 times, only a leader's first do, since a first ticket is 4 microseconds wide.
So a block that reads the time five times may use up a sequence's numbers, and its own time, twice. Release 0.4 ran it once. A first ticket of 64 (`blocks_width_micros` in `spans.rs`) would spare it that.
That has not been tried: it changes every block's times, and so what the simulator's seeds do.

**Left.** A step that reads the time over 100,000 times, and neither writes nor sends, passes for a loop that waits, and claims nothing. Otherwise one `while now() < end` would stop every timed step of its place. It has a `known_issue_…` test.
So has a clock that goes back by over 2 s (`time_order.rs`): the place could keep the order only by waiting that long, or by keeping a wrong time for good.
