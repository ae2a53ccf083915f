# TG4. After a restart, a kill ended no agent that waited for a dead database.

**Found by** an independent tester (a model), before any release had it.

**Cause.** The fix of CN4 made a kill wait for any call that may have committed, and a new leader doubted all.

**Fix.** From format 14, a leader whose fence fails records which calls are in doubt.

**Test.** `a_new_leader_knows_that_no_commit_was_sent_during_an_outage` in `crates/place/tests/transcripts/attempts.rs`.
