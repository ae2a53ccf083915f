# SS1 to SS3. What comes from disk passes no check for room.

**How it showed.** Nodes of 1 GiB were killed when 400 agents of 4 MB ended their joins together (SS1), or were retried (SS2), and when 20 launches ended with 50 MB of output each (SS3).

**Found by** an independent tester (a model).

**Cause.** Those paths load agents and outcomes without asking for room.

**Fix.** From format 14 on, a record only lists what is due, and the leader loads each thing through [one check for room](../decisions/630-one-check-for-loads.md).

**Test.** The group `wakeups` of the cases, and `crates/place/tests/transcripts/loads.rs`.

**Cost.** Each wakeup of a parked agent adds a small change to its record, and an agent of over 4 KiB is read from the store twice. We did not time that. A cluster at format 13 still has the bug.
