# 470. Reads at the node

## The problem

Beside a night of money visits, a clerk's read at the busiest depot had a p99 of 52 to 112 ms. The goal is 25. A read waited for a run of the leader, for the follower's last write to be synced, and for another run of the leader.
A row that was not in memory was fetched on the replica's thread.

## The design

After each run a replica tells its node its *role*. A leader's has a copy of the committed tables. The node answers a small read from that, once another member's node has *vouched* that its replica still follows the leader.
No replica runs, nothing waits for a sync, and no clock is trusted. `node/src/node/reads.rs` has the argument. A row that needs the store is read on a thread for reads, while the question is under way.

| option | verdict |
|---|---|
| Publish after every run | Each write would copy a page even with no reader. So leaders publish only for a second after the node's last read. |
| Number the rounds, and share one among many reads | Not built. The questions of one round already share a packet, and of 600 places few have two reads in a round. |
| **Name the client's call in the answer** | A member that forwards a read can then vouch unasked, so forwarding adds no round trip. |
| Remove the replica's own confirmation | Other replies need it, and by it a leader notices that nobody hears it. It also takes every read that the node cannot, such as those whose replicas are distant. |

The event log used to lock every replica once a second, on the node's thread. It now passes those that are running. The client keeps 256 idle connections to a node, not 64, and uses its sessions in turn. None of these was timed by itself.

## Figures

These are nights of 4 s on 32 idle cores, with three nodes and the profile `quick`: `waypoint night --places 600 --visit money --clerks 6000 --errands 50`. One binary with timers (`75998d2d`) ran with and without the new path.
Times are in ms, and no night had a violation.

| | by the replica | by the node |
|---|---|---|
| reads at the busiest depot, median | 28 · 22 · 19 | 7 · 7 · 7 |
| p99 | 145 · 63 · 58 | **21 · 21 · 22** |
| p99 of all reads | 53 · 47 · 39 | 21 · 21 · 23 |
| p99 of writes at the busiest | 169 · 99 · 81 | 137 · 118 · 92 |
| errands, median | 177 · 198 · 186 | 204 · 205 · 220 |
| thousands of hops/s | 27.8 · 27.7 · 28.7 | 27.2 · 28.4 · 29.2 |
| with 5 million rows, p99 of reads at the busiest | 74 | 49 |

**A wrong guess:** we expected the night to gain from the runs that were saved, and it did not. Errands were about a tenth slower, and we do not know why.

With [471](471-what-a-commit-waits-for.md), one night with 5 million rows had 22 ms. On 16 nodes it was 79 ms, so **the goal is missed there.** A node of two cores runs its replicas on its own thread.

## Checks

The simulator's clients now read in this way. It caught a copy from an earlier run at its second seed. A planted bug that took a refusal or a timeout for consent was caught only at the 402nd,
so the patch that stays skips the quorum altogether, and `regressions/reads.rs` cuts a leader off by script.
