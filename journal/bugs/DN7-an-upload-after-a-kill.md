# DN7. A request was still uploaded after its call was killed

**How it showed.** A service had 1 MB of a 15 MB request when the killed launch had its outcome, and all of it 14 s later.

An independent tester (a model) found it.

**The cause.** An attempt counted as spent from its claim, which comes before its first byte.

**The fix.** A kill or an unbinding cuts off a request that is in transit, and waits for the reset ([decision 1041](../decisions/1041-a-request-in-transit.md)).

**The tests.** `crates/place/tests/transcripts/transits.rs`, and `an_upload_does_not_go_on_after_a_kill_or_an_unbinding`, in `crates/cli/tests/cluster/attempts.rs`.

**What it cost.** Such a kill takes 0.3 s longer. After a change of leader it waits for the upload instead, which needs format 16.
