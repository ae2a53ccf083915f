# P4. After a few short pauses, a hop stayed in doubt for up to 28 s although every fault had ended.

**How it showed.** A hop towards a place that had come back was next tried 20 to 28 s later.

The independent check of the promises found this bug before the round of fixes.

**The cause.** A retry's timer was multiplied by the node's slowdown when it was set, and nothing shortened it when the slowdown ended.

**The fix.** When the slowdown falls, the node brings forward the timers of offers, commands, searches, fetches, elections and recovery.
The harness's check `DoubtResolves` has also lost the extra 10 s that it allowed during the removal of a dead node.

**The tests.** `a_retry_that_was_put_off_for_lack_of_cpu_is_brought_forward_when_that_ends` in `place/tests/transcripts/handoff.rs`, and the case `promises:doubt-after-pauses`, in which the hop now resolves in 0.3 s.

**The cost.** Each replica runs once whenever the slowdown falls.

**On a starved machine the check can still fail.** With a load of over 300 on 32 cores, debug builds broke it three times, with 10.6, 11.6 and 20.7 s. Each healing started nodes again.
They took 1.5 to 4.7 s just to open their ports, which usually takes milliseconds, and all peers heard each other only 5 to 9 s after the healing. Nearly all places had leaders within
about 5 s of that. We found no timer that had outlasted its slowdown, and take it for lack of CPU. The logs do not show why one node took 19 s to catch up in the worst case.
