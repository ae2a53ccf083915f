# 126. Reads are confirmed by heartbeats

**The problem.** A leader may have been deposed without knowing it, so each read committed an empty record. That had three costs.
On disks that other programs had filled, 20 to 45 reads used up the reserve that `forget` needs ([C19g](../bugs/C19g-reads-take-the-last-room.md)).
Inspections therefore skipped the record on such disks, and could show the past ([C19f](../bugs/C19f-a-short-disk-and-a-deposed-leader.md)).
And a client that only polled `batches` kept every node's log growing.

**The options.**

| option | |
|---|---|
| A lease | It needs no message, but it trusts clocks, and a paused process breaks it. Not built. |
| The `raft` crate's own ReadIndex | Not built. Each answer to its heartbeats also makes it send the follower what that lacks, which would undo the lazy follower. |
| ReadIndex only on short disks | Built as commit 8e9be8f1, and taken back. It leaves two ways to confirm a read, and the rare one runs when things are worst. |
| ReadIndex for every reply that changes nothing | Chosen. The exception for short disks is gone, with its own exception after a pause. |

**The design.** `Draft::hold_reply` does not ask what kind of command it was. If the open record has changes, the reply goes with it, since that commit comes after the read.
Otherwise it waits for the last record that was proposed, and then for a quorum to repeat the number of a new heartbeat. Reads that arrive together share one heartbeat.
The two waits could overlap, which would save a busy place one round trip. We left them in turn, so that the place alone still ensures that nothing uncommitted leaves it.

**What reading the old design showed.** The empty records had a second job. A leader resigns if followers that answer pings make no progress with its entries, and reads supplied those entries.
With 8e9be8f1 as it was, a place that is only read would have waited for ever behind such a link. So an unanswered round now counts as being behind. An answered round is no sign of progress while entries are
missing, because a link may pass only small packets.

`status --wait` now shows that each place has a leader with a quorum, and no longer that its disks took a write just then.

**The checks.** The model of recovery has `--reads`. With one read, two terms and an emptied disk it has 21,567 states, and with two reads and a delayed message 96,130. No confirmed read misses a commit,
there or in 900 random walks with moves, exclusions and old disks. It finds a stale read if a replica answers heartbeats while it is still asking its peers, or if an earlier round counts.
The transcripts are `reads.rs` in `place` and in `node`, and `sim/src/regressions/inspection.rs` has the full disks. The case `disks:reads-on-full-disks` now holds. We did not time a read.
