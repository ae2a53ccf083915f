# RA2. A step misses writes from before its time.

An auditor read `now()` at a host that was 0.4 s ahead, hopped, and there read `now()` and a counter in a long step. Its count was that of 0.4 s before its time.

**Found by** an independent tester (a model).

**Cause.** Its ticket was ahead of its copy of the tables. The step took longer than the clocks differed, so the gate did not block it, and as a reader it was not checked.

**Fix.** `check_reads` gives no exemption to a ticket that is ahead.

**Test.** `transcripts/timed_readers.rs`: `a_visitor_from_a_host_that_is_ahead_sees_the_writes_from_before_its_time`, and the simulator's `--auditors`.

**Cost.** Such a step runs again if a row that it read has changed.
