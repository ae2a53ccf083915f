# TR7 to TR9. A cancelled loop of cleanups missed handlers, and a recursion went on

**Found by** an independent tester (a model), on real processes.

**How it showed.** A generator behind `islice`, or with a flag, refunded a finished round (TR7). An undo in an `ExitStack`, or behind a flag, did not run (TR8). A recursion ignored `cancel` (TR9). No release had these.

**Cause.** `Cancelled` came between two rounds unless a handler had one of a few known shapes. A deeper call never counted as another round.

**Fix.** Any block around the wait moves `Cancelled` into the next round, and a recursive call counts as a round ([decision 701](../decisions/701-the-end-of-a-block-comes-first.md)).

**Test.** `any_block_around_the_wait_sees_the_cancellation` and `a_recursion_is_cancelled_like_a_loop` in `crates/place/tests/transcripts/cleanup_loops.rs`.

**Cost.** More loops begin one further round, which is then cut short.
