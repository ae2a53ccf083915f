# 89. Letters to the same place, in place of loans

## The problem

A home could run the steps of a small agent that only exchanged messages, on a copy that the agent *lent* it ([journal 55](55-talk.md)). That cut a visit
with a message and its answer from five commits to three. It also reached into the mailboxes, loss recovery, inspection and the step itself,
and had caused two bugs that programs could see. We measured whether it still earned that.

It did nothing for the plain night or the mix, whose agents never wait for their home and so were never lent. Simply switching it off cost the night with messages a third more CPU.

## What we noticed

When lending was built, a launch's home was a random place. Since [journal 80](80-launch-homes.md) it is the place where the launch starts. So the night's partner, which
never moves, was being lent **to the place where it already was**. The two commits that lending saved were letters from a place to itself.

Such letters need no handoff. A home now reads the posts of its own agents, and answers their waits, in the record that causes them (`State::is_here`). That is a dozen lines.
It is only a letter that arrives very quickly, so no protocol has a new case. Unlike a loan, it works for an agent of any size, and one that uses tables, the clock or random numbers.

## Figures

`--talk` on 8 nodes and 600 places, alternately, with no violation. The machine was shared, at a load of 64 to 110, so rates are low and CPU is high.

| | hops/s | µs of CPU a hop |
|---|---|---|
| loans, as in `0c883e1` | 6,140 · 3,784 · 3,509 | 592 · 672 · 715 |
| neither | 2,395 · 2,881 · 2,495 | 845 · 841 · 958 |
| **letters to the same place** | 3,951 · 4,615 · 3,956 | 656 · 580 · 631 |

One busy launch, on 3 nodes and 12 places, in seconds:

| | loans | letters to the same place |
|---|---|---|
| 100 pairs exchange 100 messages and answers each, at their home | 0.77 · 0.77 · 1.06 | 0.58 · 0.60 · 0.46 |
| the same, with all of them away from their home | 0.79 · 0.85 · 0.97 | **1.66 · 1.92 · 2.03** |
| `main` spawns 3,000 children at its home, and joins them | 12.3 · 11.9 · 15.1 | 0.41 · 0.36 · 0.34 |

## What we gave up

Two agents that talk while **both** are away from their home need four letters for a message and its answer. With loans they needed two, or none, if they were small and used
nothing of their places, and ran twice as fast. Keeping both mechanisms would be fastest, but loans were about 500 lines, for agents that can as well stay at their home.
If that case comes to matter, the general remedy is to keep a mailbox where its agent is, and not to run an agent where it is not.

A home also no longer holds a copy of such an agent, so if the agent's place is lost, its report shows an older state, as any other agent's does.
