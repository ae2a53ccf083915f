# 71. A large entry on a slow link

## The problem

We left a leader with one uncommitted entry of 4 MB, restarted all three nodes, and passed all that the leader sent through a proxy limited to
10 Mbit/s. It sent 90.5 MB, and the place had no leader for 72.6 s.

A new leader *probes* each follower to find where its log ends. raft-rs puts entries in the probe, and sends it again at every answer to a
heartbeat. Heartbeats travel in the control lane, so they are answered while the first copy is still on its way, and each answer queues another copy.

## Options

Only the last was built.

| option | why not |
|---|---|
| Send heartbeats behind the appends | Heartbeats that were queued before a rejection would each still cause a copy. A follower that is looking for its leader also needs a quick answer. |
| Ignore answers until the flow-control window shows that the append has arrived | The window counts all the packets of a round as arrived when the first one does, so it would need changing too. |
| Never put entries in a probe | It adds a round trip to every election. |
| **Leave the entries out of a probe when they exceed 1 KiB** | Chosen. It keeps no state, and an ordinary election is unchanged. |

Large entries now travel only after the follower has accepted a probe. From then on Raft repeats them only after a rejection, which comes from
an append that travelled behind them in the same lane.

raft-rs ends a probe only when the answer raises what it knows the follower to hold. An empty probe after a lost append does not, so the node
ends the probe itself when the follower accepts it.

## Results

| | before | after |
|---|--:|--:|
| bytes through the proxy | 90.5 MB | 8.2 MB |
| time without a leader | 72.6 s | 6.8 s |
| bytes in the simulator's first 10 s | 28 MB | 8 to 9 MB |

Two copies of 4 MB take 6.4 s on that link, so little is left to gain while both followers are served at once.

## What remains

A client's command that a node forwards to a leader is repeated every 1.2 to 2.4 s whatever its size, and a module of code is also asked for again
on a timer. From reading the code, a large one would be sent several times over a slow link. We did not measure or change that.
