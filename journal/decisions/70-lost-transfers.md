# 70. Lost snapshots and moving replicas

## The problem

A snapshot, or a replica that moves to a new node, travels in one piece. If it was lost, it was sent again after 3 s plus a second for each
4 MiB, doubled at each try. For 300 MB that is 74 s, which matches an outage of 73 s that was reported after two quick restarts.
The same timeout is too short for a slow link: in the simulator, a snapshot of 24 MB crossed a 10 Mbit/s link twice.

A transfer can be lost with no fault at all. The code has these ways to drop one without the sender giving it up:

- The transport drops what exceeds 128 MiB in the bulk lane's queue.
- The receiver drops it if it lacks the code that the state names, and 64 MiB are already waiting for code.
- The receiver drops a snapshot while it is still decoding an earlier one.
- A connection breaks, and a ping revives the peer in the same round, before the group has seen it dead.

We added a fourth node to three that held four places of 150 MB. One run of the old binary took 43.0 s, which fits the timeout of 38 s, and two
replicas were sent twice. Six more runs took 2.1 to 3.6 s, so we never learned which of those ways it was. Our first guess was the wait for code, but runs
with and without code were equally quick. Nor did we reproduce the 73 s with real processes: the worst of 46 pairs of quick restarts took 16.7 s.
The simulator reproduces both stalls every time, by losing the bulk lane's packets for two seconds.

## Options

Only the last was built.

| option | why not |
|---|---|
| Mend each way of losing a transfer | We could not be sure of having found them all. |
| A shorter timeout | It makes a slow link worse. |
| Send in acknowledged chunks | This is right for very large places, but it belongs with a new design of storage. |
| **Ask for a receipt in the same lane** | Chosen. It finds any loss, and assumes nothing about speed. |

The sender asks for a receipt every 300 ms. The question travels behind the transfer, so when it arrives, the transfer has arrived or never will.
The receiver answers once it has finished with whatever came. If it still lacks the state after that, the state is sent again. The sender also
starts no transfer while 32 MiB are on their way to the same node, so that transfers do not overflow the transport's queue.

## Results

Real processes on a busy shared machine. The old binary was a release build and the new one a debug build, so only large differences mean anything.

| | before | after |
|---|--:|--:|
| `node add`, 4 places of 150 MB | 43.0 s once, and 2.1 to 3.6 s six times | 3.9 and 6.2 s |
| `node add`, 12 places of 40 MB | 2.5 s | 2.8 s |
| `node add`, 24 places of 10 MB | not measured | 2.1 s |
| longest write during any of those | 1.2 s | 1.3 s |
| until healthy, after a wipe and a second restart, with 300 MB (the same 14 draws) | 3.4 to 16.7 s | 4.3 to 12.3 s |
| longest write during those | 5.0 s | 6.7 s |

In the simulator, a lost snapshot or replica of 24 MB is now made good within 2 s of the link working, and one copy crosses the slow link.

## What remains

If one replica is wiped and a second restarts before the first has caught up, the place can be unavailable while its whole state is encoded, sent and
stored. For 300 MB that took more than 3 s on both binaries. Only a transfer that leaves the place in service can cure that.
