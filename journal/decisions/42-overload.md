# 42. Overload is met at the homes

All figures are single runs of 5 to 45 s with 600 places on 16 nodes, on a 32-core machine that **was shared with builds**, while
other changes were landing. Only large differences mean anything. `benches/night.py 4k-overload mix-overload` repeats them at length.

## The problem

Seven seconds at three times the top rate looked fine: 93%. That was a wrong comfort, since the backlog had no time to grow. At a
`--rate` of 300,000 for 40 s, results came at **1,600 hops/s or less**, and nodes stopped answering their clients in time.

Our reading of the code, which we did not confirm with a profile: the only brake was at a launch's *first place*, which refused it
while its node had 2,000 agents under way. A refusal costs a record at each end, and each pair of a home and a first place tries again
every half second. With 600 places there are 360,000 such pairs, so the cost of waiting grew with the number that waited.

| option | |
|---|---|
| Answer `busy` as soon as a node is saturated | Simplest. But a client that launches 10,000 wanderers, and only then stops them, would never see its launches acknowledged. Not kept. |
| Close all of a home's gates at a refusal | One place with a full disk would stop every launch. Not built. |
| **The home holds launches back while its own node is saturated** | Waiting costs nothing. A node counts the agents that it has offered to others, so it feels a bottleneck anywhere. |

`place/src/leader/throttle.rs` is the last. After saturation its allowance starts at one and doubles every 20 ms. A trickle of 50 launches
a second, over all homes, keeps a small job from starving. Saturated homes record 65,536 launches between them, and answer `busy` to the rest.
The refusal at the first place stays, as the outer bound.

## What followed

That mended 4 KiB, but on `mix` the longest hop grew steadily, to 10 s.

**A wrong guess.** An agent that had waited 2 s for its verdict was no longer counted, lest a dead place stop all launches, so a slow
place's queue could grow unseen. Such agents now count for as long as late verdicts keep coming. It closes a real gap, but the longest hop
was still 10 s.

**The cause** was too many large agents at once. They stay so long that checkpoints and the third replica must store them: 45 kB to disk
a hop, against 30. An agent now counts once more for each 4 KiB, up to 16 times.

| | as fast as it goes | offered about three times that | longest hop | memory, all nodes |
|---|---|---|---|---|
| 4 KiB, counting heads | 156,000 | 167,000 | 1.2 s | 4.9 GiB, then falling |
| `mix`, counting heads | 68,000 | 52,000 | 10.1 s | 7.6 GiB, then falling |
| 4 KiB, by weight | 151,000 | 187,000 | 0.4 s | 4.0 GiB, then falling |
| `mix`, by weight | 74,000 to 98,000 | 96,000 | 0.6 s | 5.9 GiB, then falling |

The last two rows also have a change that halved the bytes written, so not all of their gain is the weight's. Overload beats the plain night
partly because its runs were longer, and so spent less of their time filling and draining. These runs offered 26,000 to 50,000 agents, too few
to meet `busy`. One at a `--rate` of 2,000,000, counting heads, did meet it, and was giving results at 157,000 hops/s when it was stopped after 20 s.

## What is left

- Letters are not counted as work under way, so agents that mostly talk saturate a node later than they should.
- Over a slow network an agent is under way for longer. A node's rate is then limited to about 500 agents of 4 KiB for each hop's time.
- Outcomes stay until their batch is forgotten, so one long batch's memory grows with its results. `--batch-size` takes that out.
