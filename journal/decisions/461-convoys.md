# 461. Convoys

## The problem

A place that takes a third of all plain hops is bound by its thread ([341](341-stalls-at-the-busiest-place.md)). In a profile of its node, steps were about 45% of the leaders' time.
Two fifths of a step restore and save the image. Small steps conflict, and each takes less time than a trip to a worker.

| option | our estimate | |
|---|---|---|
| Run a turn's steps side by side, and repeat those that conflict | a fifth less time, since a quarter would conflict | Not built. |
| Restore and save on other threads | under a fifth, and each heap crosses cores twice | Not built. |
| One series at a time | 1.2 times the rate, since the worker waits for each trip | Not built. |
| **A convoy: one endless series, which the place feeds while it runs** | 1.5 times | Built. |

The gate needs nothing new for it. A convoy's steps all count as one series, and the place discards any that has read a discarded step's writes.

Half of the simulator's seeds that vary their settings form a convoy at any backlog. With that last rule taken out, 22 of 809 seeds failed.

## What it gains

This is one node on eight cores of a busy host, with 60 places, `--hub 0.5`, a memory file system, and 3 s of launching. The runs alternated, and every answer was right.

| thousands of hops/s | without | with |
|---|---|---|
| 4 KiB | 41.5 · 42.1 · 43.0 | 45.1 · 49.9 · 48.6 |
| the mix, with 2,000 clerks' requests a second | 33.2 · 29.6 | 36.0 · 35.0 |

CPU for a hop was within 3%. So **it gains 8 to 18%, and our estimate was wrong.** One place takes at most 25,000 visits a second, against a goal of 30,000. We did not time it on 32 cores, or with three replicas.

The worker is busy for only half of the time. What is left on the place's thread has no peak: deciding offers, recording steps, applying each change twice, settling hops, and the letters of a home.
A visit in a convoy also pays for being kept as an undecided arrival.

## Details

- **A step must not see an older copy of the tables than its own,** or it could miss a write that a client was told of before the agent came. Nor may it see a newer one, which would be in its future.
  So the worker changes to a step's own copy whenever anybody else has written, and repeats the unsettled writes on it.
- **An agent's first and last steps are dear.** We expected a mean of the fuel to end convoys for no reason, so the median counts.
- The first trial, on nodes of four, two and two cores, made 18,300 hops/s against 21,900. Only a few steps in a hundred were in convoys, so we take that for the host's noise.
