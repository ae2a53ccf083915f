# C19f. Beside a disk that was nearly full, a deposed leader showed its past

**How it showed.** When we fixed [C19e](C19e-polling-filled-a-disk.md), we knew that a leader which was cut off could do this. A review of that fix then showed it with real processes and no cut. One follower's disk had
20 MB free, and the leader was paused for 0.7 s. In 6 of 104 pauses it gave a list of batches as whole, without one that its successor had acknowledged.

**The cause.** A commit is the only way in which a leader shows that it still leads, and an inspection made none if any replica was short of disk. The pause was just too short to count as one.

**The fix, in part.** An inspection now commits unless two of the three disks are nearly full. The place takes other writes then too.

**What is left.** If a commit needs a disk that is nearly full, the bug remains. We built Raft's ReadIndex for that: a heartbeat carries a round, and the reply waits until a majority has repeated it (commit 8e9be8f1).
It passed its tests in the simulator. We took it back, because it is a new protocol, and the last fixes of the round were to have none. It is the fix to make next, and could close [C19g](C19g-reads-take-the-last-room.md) too.
Calling every such answer incomplete would fail `batches` just when an operator needs it, to find what to forget.

**The tests.** `nor_does_it_if_the_disk_of_one_follower_is_nearly_full`, in `crates/sim/src/regressions/inspection.rs`. The rest is `an_inspection_is_confirmed_even_on_a_disk_that_is_nearly_full`, in
`crates/place/tests/transcripts/inspection.rs`, which is expected to fail.

**What it cost.** Polling now uses room on one follower's nearly full disk, so that node may count as down sooner. If another node is down too, the place then waits. A review showed that with 43 to 109 calls of `batches`, and it is now part of C19g. We kept the fix, because a wrong answer is worse than a wait.

**Closed later.** All reads are now [confirmed by heartbeats](../decisions/126-reads-by-heartbeats.md), and that entry names the tests.
