# DN2. After a restore, calls that had been made raised `TimeoutError`

**How it showed.** 19 of 20 orders went to both carriers. They were queued in the backup, and the original had booked them all. It was also known (KB9) that a restored agent's new calls could get a 429 for what was really a repeat.

An independent tester (a model) found it.

**The cause.** A call with no mark was taken for one that had never been sent. In a restored state, or after `accept-loss`, that says nothing.

**The fix.** A place that goes back doubts its waiting calls, and for a day all others ([decision 1040](../decisions/1040-only-a-clean-call-times-out.md)).

**The tests.** `crates/place/tests/transcripts/lapses.rs`, `a_restored_cluster_does_not_say_…` in `crates/cli/tests/cluster/deadlines.rs`, and the simulator's `outside/repairs.rs`. `a_call_of_the_lost_history_…` is expected to fail: a call that comes after that day is taken for new.

**What it cost.** For a day, deadlines raise `InDoubt`, and an idempotent service's 409, 429 and 5xx are withheld as for any repeat.
