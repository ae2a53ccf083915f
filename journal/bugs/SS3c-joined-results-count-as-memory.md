# SS3c. Results on disk count as memory.

**How it showed.** On hosts of 1 GB, a launch that joined 200 children in turn, with results of 1 MB, failed with `BudgetExceeded`. No node was harmed.

**Found by** an independent tester (a model).

**Cause.** A `join` may be repeated, so the home keeps every result until the launch ends. They are on disk, but count against the launch's share of memory (`leader/shares.rs`).

**Fix.** From format 16 on, a value that has been joined counts only against the disk. That was unsafe before, because the outcome of a lost `main` gathered every value in one piece. Beyond 4 MiB, its reports now refer to their values, as they do to states that were left elsewhere. The home sets those aside a few megabytes at a time, and a replica of a lost home sends them in rounds.

Values that nobody has joined still count as memory, like unreceived messages: any failure makes them the outcome's leftovers.

**Test.** The case `wakeups:many_results`, and `place/tests/transcripts/joined_values.rs`.

**Cost.** A launch that joins values of over 512 bytes has one more number in its record.
