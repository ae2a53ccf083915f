# 90. What a hop costs its places

## The problem

We wanted a hop for two thirds of its CPU, and expected much of the saving from `place` and the machine's images: every change is applied to four
states, a follower decodes each record twice, and an image is copied twice. **We found no such saving, and this entry says where we looked.**

## How we measured

In a profile of the 4 KiB night on three nodes, `place` and the machine together had at least 26% of all samples. (A third of the node thread's stacks could not be unwound, so it is somewhat more.)
The machine was shared, at a load of 30 to 900, and had no hardware counters. Two like runs differed by more than any change that we made. So we added
`crates/place/benches/hop.rs`, which runs the night's agent over 600 places with three replicas each, without Raft or IO, and whose instructions `valgrind` can count.
It took 165,200 instructions a hop, and 30 to 53 µs. All builds were without link-time optimisation.

| in that benchmark | share of time | instructions a hop |
|---|--:|--:|
| interpreting, with the agent's first and last steps | 16% | 50,200 |
| two followers decode and apply the record | 16% | 18,800 |
| saving the image | 11% | 32,600 |
| the leader applies the committed record, and makes its offer | 11% | 6,100 |
| the leader takes in an offer and a verdict | 7% | 3,400 |
| restoring the image | 6% | 10,300 |
| two followers check the record before they store it | 5% | 12,100 |
| encoding the record | 5% | 7,200 |
| reading a row | 5% | 1,900 |
| applying the step to the speculative state | 4% | 6,100 |

Time does not follow instructions, because much of it is waiting for memory. With a simulated cache of 2 MiB a hop has 640 misses. Half of those are the image's own bytes:
it is read once, and written by the save, into the record, and by a follower that copies it out of a record of many agents.

## What we tried

| | result |
|---|---|
| Followers apply records sixteen at a time, while their state is in the cache | 9.8% of the profile, against 10.0% for a follower beside it that applied each at once. The records leave the cache instead. Not kept. |
| Trace a small image at every fifth save, not at every one (`87abee3`) | 10,200 fewer instructions, but a save took only a tenth less time, and records grew from 5,440 to 5,517 bytes. By our estimate those cancel. Removed again. |
| One copy less of each resident, a list for a record's programs, and no `memcpy` for each byte that is encoded | Kept. With them the count is 162,900. The difference in a real night is below what we could measure. |
| Keep a shared program's fields out of the cache line of its reference counts | Kept, because steps now run on several threads. Not measured. |

Our wrong guess was that the instructions of a save were its cost.

## What we did not build

Each estimate is the row's share above, times the 26 to 30% that places have of a real hop.

- **No committed state at the leader** would save 2 to 3%. Offers could wait with their record, as verdicts do. But a deposed leader needs that state at once, and so do checkpoints and elision.
- **Keeping a record decoded** from its check to its commit would save about 1%, less the misses on what was kept.
- **A record made of several buffers,** so that the image is not copied into it, would save under 1% at 4 KiB and more for large agents. Raft's entries, the log and the packets all take one buffer.

What is left is outside the places: the bytes that go through TLS, the kernel and the log, and how often a cold replica is visited. A verdict, for one, wakes its
source's replica only to note something that nobody waits for.
