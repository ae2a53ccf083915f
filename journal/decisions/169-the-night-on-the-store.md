# The full night on the store

## The question

Does the plain full night end within 35 minutes on one idle machine of 32 cores, with a flat rate and flat memory, now that outcomes are on disk? It last took 45 minutes on 15 small machines.
Our own machine has nine builds on it, so this borrows one of that size, and no more.

## The answer

`night --agents 2000000 --places 600 --nodes 16 --state mix --crash-every 30`, once, at e1df3bbe, with the profile `quick`.

**It did not end, because that machine's 24 GB of free disk filled.** Until then the rate was flat: samples at each tenth were 74, 69, 64, 60, 65, 72, 66, 73 and 71 thousand hops/s. No node had over 0.9 GB of memory when we looked, at 43% and at 91%.
After about 17 minutes 1,914,000 agents had ended, and places began to refuse launches, naming the disk. It stopped at 1,971,411, with no agent running. We interrupted it, so there is no verdict on its answers.

The logs then had 12 GB and the stores 11. The night used to need 45 GB. Each log was at about 735 MB from the first minute, and gave none of that back when the disk was short.

With half the budget for logs ([180](180-flushes.md)), a second run at e103c12c ended in 19 min 51 s, with every answer right, in 18 GB of disk. It made 59,000 hops/s, and why that is less was not traced.

## A second question

How far is the real night from its target on an idle machine, at a size that fits that disk?

At 42e60e26 it made 13,964 hops/s, where 30 minutes needs 39,000. [docs/performance.md](../../docs/performance.md#the-full-night) has the command and the other figures. A profile of 8 s gave these shares of the machine:

| | % |
|---|--:|
| steps on workers | 25 |
| … of which the interpreter; the library, JSON included; the engine and its cache | 11; 3; 2 |
| replicas' threads, with no part over 4 | 24 |
| idle | 24 |
| network | 7 |
| the nodes' own threads, of which two were 85% busy when we looked | 7 |
| compacting and flushing | 6 |

A hop took 1,627 µs, and the target allows about 750. So no one change will do. Each node's own thread is probably the next serial limit.
