# OU9. An idempotent call returned 409 although it had its effect.

**Found by** a review ([decision 733](../decisions/733-what-the-drivers-assume.md)).

**Cause.** A service answers 409 to a known key while it is still at work on the first request. After a lost connection or a failover, the driver gave that to the program.

**Fix.** A 409 to a repeated attempt is tried again ([decision 731](../decisions/731-when-only-time-can-tell.md)).

**Test.** `a_repeat_that_meets_its_own_first_attempt_does_not_return_the_conflict` in `crates/cli/tests/cluster/responses.rs`.

**Cost.** A true 409 that follows a fault comes five minutes late, by default.
