# 1143. Fetching a replica before it runs

## The problem

Leaders, followers and Raft took 191 µs of a hop, and the aim was half. **That is missed:** this takes off 3 to 8%.

The profile is flat. Within replicas' batches, on four machines, no function has 3 µs a hop, and the dearest are those that first touch a structure, such as `Replica::advance` and `Leader::advance`.
Most places have 30 to 60 hops a second, so each hop is handled alone, in about three runs of its leader, each on any core. We infer that the time goes to cache misses, which these machines cannot count.

## The change

A batch asks for the next replica's 5.8 KB while it runs one, and a run begins by asking for its leader's 7.2 KB. That takes one `unsafe` instruction, which is only a hint, and only on x86-64.

One build turned it off every 2 s by the wall clock. These are µs of CPU in the runs of ordinary places' leaders, for each step. They include clerks, launches and the counters' own cost.

| | windows of each | without | with |
|---|--:|--:|--:|
| four machines | 16 | 248 | 229 |
| four machines, another night | 10 and 11 | 278 | 270 |
| one machine | 7 and 8 | 217 | 210 |

## What stands in the way

These are µs a hop on four machines, before the change. Each is work that the design needs.

| | µs |
|---|--:|
| Running a step up to its first scan, and launches' first steps | 20 |
| The gate, with the writes and the record | 27 |
| Applying the record to the committed state, and sending its offers | 13 |
| Followers apply it | 14 |
| Offers and verdicts | 8 |
| Raft, proposals and the lazy follower | 16 |

What the replica and its leader point to is not fetched: the trees of residents, the tables' pages, and a step's effects. Halving the cost needs fewer runs for each hop, such as by putting many places in one group.
