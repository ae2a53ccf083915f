# Sleepers, long batches, large agents and joins, measured

We looked for anything that grows faster than the number of agents, found none, and changed nothing.
Each figure is one run with three nodes and the profile `quick`, on a machine with two to five runnable threads for each core. So CPU time says more than time on the clock.

## Sleepers

These are the night's sleepers of 4 KiB, at 60 places with caches of 16 MiB, at 264e7902. 200,000 of them are as many at each place as the real night has.

| sleepers | a node's anonymous memory, 50 s after the launch | its CPU so far | all three disks |
|--:|--:|--:|--:|
| 0 | 10 MiB | 0.1 s | |
| 50,000 | 32 to 37 MiB | 10 s | 812 MiB |
| 200,000 | 42 to 55 MiB | 38 s | 2,962 MiB |

That is 170 to 240 bytes each at a replica, with the cache. The last 150,000 added 40 to 130 bytes each. While they were launched, a node took up to 371 MiB.
A node then used 0.4% of a core. After every node was killed, all places served within 0.5 s, for 0.08 s of CPU a node, so neither a start nor an election walks them. Waking them all took 18 s of CPU a node.

## One batch of 2,000,000

Each agent made one hop, among 60 places with caches of 64 MiB, at 3bea356d. All the results were right.
Each 200,000 after the first took 22 to 30 s and 68 to 87 s of CPU, and a node had 271 to 352 MiB at the end of each. Neither has a clear trend.

## Large agents

`AGENTS=2000` with the case `store:agents-beyond-memory` has 2,000 agents of 4 MB, on nodes that are told that their host has 1,000 MB. All finished in 150 s, and the largest node took 789 MB, at 3bea356d.

## Joins

`benches/joins.py`, at 264e7902:

| children | parent | until the first join | the joins |
|--:|---|--:|--:|
| 10,000 | at home | 0.43 s | 0.08 s |
| 10,000 | away | 0.17 s | 0.27 s |
| 100,000 | at home | 10.4 s | 3.4 s |
| 100,000 | away | 2.4 s | 23.6 s |

We suspected that a parent which catches up with its children asks for too few of their values. But in a second run, which noted each wait, its joins took 7.0 s and about 23 steps.
A parent that has left waits for the children themselves, which all run at one place. At home that time passes before the first join.

With the children already ended, and the clock read after one more wait, a join took 38 and 54 µs among 1,000, and 28 and 34 µs among 16,000.

## 600 idle processes

In two runs of `benches/crowd.py idle`, at about 5486959e, the median node had 37 to 39 MB resident, and the largest 60 to 62. In the second, 20 to 27 nodes were over the goal of 40.
About 30 MB of each are pages of files, such as the binary, which they share. A node's own memory was 7 MB at the median, and 30 MB at the largest. We did not look into why that one has more.
