# 110. Replicas on any thread

## The problem

One thread ran all of a node's replicas. On 32 cores, three nodes made under a third of what sixteen made, so a user with one process on each machine lost most of the machine.
The code had the same problem in another form. Every method of a replica borrowed one struct, `Shared`, with the whole node in it, so no test could build a replica alone, and no two
replicas could run at once.

## The options

| design | what we made of it |
|---|---|
| Shards that share nothing, each with its own log and connections | Not built. Liveness, incarnations, the order of code and entries on disk, and the rule about early packets would all have had to work across shards, and machines with different numbers of cores would have had to agree on something. It would also keep the many small syncs and packets that make sixteen nodes costly. |
| Fork and join in each round | Not built. It would have changed no ordering at all. But each round would last as long as its slowest place plus the serial part. We estimated a ceiling of 190,000 hops/s, and one slow place would delay all the others. |
| **One thread for what is shared, and any thread for any replica** | Built and kept. This is TiKV's batch system. |
| The same, with each replica fixed to one thread | Built (`5366e8d`), and removed. |

## The design

A replica takes inputs and a read-only view of its node, and returns outputs. The node's thread queues the inputs, groups the replicas that have work into batches, and carries out the
outputs when a batch comes back. If there is little work, or the node has only one or two cores, the node's thread runs the batch itself, so a lone agent crosses no extra thread.

A batch's outputs do not depend on who runs it. That gave us two things. The simulator runs batches late and out of order, from its seed, with the same code. And the rare
operations that concern all replicas, such as adopting a map, simply take every batch back first, and run any that has not been started. So they stayed as plain as they were.

Three orderings that used to be free needed a rule:

- A peer may restart while a replica is running. Raft messages to or from its old incarnation are then dropped from the replica's inputs and outputs.
- A program may arrive while a replica that lacks it is running. The node checks again before it parks the message.
- A recovery answer must report only what is written. Each replica now answers for itself, after its own writes, and the node's code for that is gone.

## Fixed threads against any thread

We expected that keeping a replica on one thread would save many cache misses. Three nodes and 600 places ran for 8 s at a time, on 32 virtual cores of a host with other tenants.

| | any thread | fixed threads |
|---|---|---|
| 4 KiB flat out, thousands of hops/s | 103 · 124 | 131 · 117 |
| its CPU a hop, µs | 180 · 163 | 159 · 168 |
| mix flat out, one run | 74,000 hops/s, 255 µs | 72,000 hops/s, 263 µs |
| 4 KiB at 40,000 hops/s, one run | 234 µs, p99 10 ms | 379 µs, p99 7 ms |

Flat out, they differ by less than the runs do. Most of the misses are on agents' images, which are new at every hop wherever they are handled. Below saturation, fixed threads cost
far more, because every round wakes every thread for a few inputs. They are also fragile: with three threads and places dealt out by number, one thread got all the places that its node led.

## What else we tried

These are single runs at 40,000 hops/s. Sixteen nodes of `6868646` took 419 µs a hop there, with a p99 of 16 ms.

| | CPU a hop, µs | p99, ms |
|---|--:|--:|
| **as kept** | 231 · 234 · 248 | 11 · 10 · 10 |
| rounds at least 0.4 ms apart | 219 | 13 |
| rounds at least 0.8 ms apart | 209 | 17 |
| no batch under 64 inputs, instead of 32 | 218 | 14 |
| no batch under 128 inputs | 195 | 22 |
| one thread for everything, and rounds 0.8 ms apart | 131 | 63 |

Every saving of CPU came from larger batches, and was paid for in latency. We kept the lowest latency, because a node that is not saturated has CPU to spare.

Flat out, these changed nothing that we could measure: batches of at most 128 inputs instead of 512, twice the agents in flight, huge pages, and eight network threads.

Waking the thread that became idle last, instead of the one that had waited longest, gave 124,000 and 130,000 hops/s against 103,000 and 121,000, at the same CPU a hop in the
second pair. The first pair ran while the host was busy. We kept it.

## What went wrong

- The first version made every replica finish its work before the node adopted a map. At a start, that ran a replica under the stored map before the newer one in `cluster.json`. A founding node
  whose disk had been rolled back then elected itself, and could overwrite confirmed writes. It was found in review, and now has two scenarios in the simulator.
- That same waiting also gave every place its turns, on the node's thread. A review measured 2 to 3 s with 80 busy places on a crowded machine. It now runs no agent.

## Wrong guesses

- We thought that three nodes would need far less CPU than sixteen, because they send a fifth of the packets and make a third of the syncs. The saving is real, but waking threads and
  moving data between cores take most of it back.
- A hop takes 25 ms at saturation while a third of the cores are idle, so we looked for one slow stage. There is none. A hop passes about a dozen stages, and each works in bursts of 1 to 5 ms.
  Sixteen nodes leave the same share idle.

## What is left

[The measurements](144-measurements-before-the-first-release.md) show that the rebuilt node is slower than `6868646` where it cannot use more threads: by 17% on two cores, and by 5% for one agent alone. We have not
yet divided that among its causes. Two pairs of short nights on two cores of a busy machine give two leads:

- `74ffb90`, from before the rebuild, already took 103 to 105 µs a hop where `6868646` took 76 to 89. So part of the loss is older than this design.
- With `_RJEM_MALLOC_CONF=thp:always`, a build of the new node without link-time optimisation took 135 to 141 µs instead of 162 to 180. Giving up huge pages ([94](94-jemalloc.md)) may
  cost a small machine far more than it cost a large one.

The mix is no faster on three nodes than it was on sixteen. A quarter of its CPU is in the network's threads, so the next design to try is not to send an image to a node that already has most of it.
