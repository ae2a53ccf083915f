# 710. Many places on one small disk

## The problem

[181](181-room-with-a-store.md) ended a gridlock with an overdraft, and called that "no proof". It was none: starts overshoot by about a step for each place ([G1c](../bugs/G1c-places-waited-for-each-others-disks.md)).
With many places there is a second gridlock, by reading. Agents are then bound for empty places, and only a place whose own agents were refused could overdraw.

## The overshoot

| option | result |
|---|---|
| Each place may have an eighth of the free space uncommitted, and one step more | This was the rule. With 48 places it filled the disks. |
| A counter that a node's replicas share | Not built. A replica's outputs would depend on the order of threads. |
| The leave that backlogs of sleepers need | Not built. On a large host, many places have that at once. |
| Keep a leave until the growth has been seen | Not built. A thousand places would take minutes to start one agent each, even on ample disks. |
| **A part for each place, and beyond it one leave for each node, kept in proportion to what is taken** | See below. |

## The gridlock

| option | result |
|---|---|
| A larger overdraft | Not built. A large disk has only a quarter to spare. |
| Take any arrival after a pause that doubles, as loads do | Not built. A place that is really full would go on filling. |
| **Leave out the nodes that hold both places, and ask only for real space there** | It needs no margin where places share their nodes. |

A place whose own rows and results take over half of its disks gets no such relief, and refuses as before.
Between places on different nodes the overdraft remains, and is still a margin. But the overshoot no longer grows with the number of places.

## Measured

Disks of 250 MB, with a load of about 180 on 32 cores. Every run ended.

| nodes | places | agents | seconds |
|---|---|---|---|
| 3 | 6 | 150 of 2 MB | 51 to 76, in 6 runs |
| 3 | 48 | 150 of 2 MB | 60 to 83, in 4 runs |
| 3 | 200 | 150 of 2 MB | 81 |
| 3 | 12 | 40 of 8 MB | 67, 84 |
| 3 | 6 | 16 of 15 MB | 76 |
| 6 | 48 | 300 of 2 MB | 65 to 86, in 3 runs |

Garbage still filled each disk for a moment, 2 to 13 times in a run, until a flush had freed it. With a load of about 60, the first row took 6 to 9 s in 7 runs.
