# 1141. Why steps ran again

## The problem

In the full night 3.5% of steps ran twice, in bursts. One counter had both conflicts and late steps, so we counted them apart on four machines.

**We had expected them at the busiest depot. They were at the ordinary places,** and three quarters were late, not in conflict. There are two causes.

## A queue that is longer than the patience

A finished step waits 100 ms for earlier tickets. A step from a lane, or one that runs again, is old, so it passes the workers' queue with a new ticket. If that queue is over 100 ms long, all of its place's queued steps are then late, and their retries pass it in turn.

Now a series that a finished step or a timeout waits for goes to the front of the queue, as one does whose lock a writer waits for. Patience also ends only after a run's inputs have been taken, since the awaited step may be among them.

One build turned both off every few seconds:

| late steps | without | with |
|---|--:|--:|
| one machine, `--hub 0.3`, 95,000 steps each | 207 | 0 |
| four machines: the busiest depot, of 33,000 and 42,000 | 1,853 | 13 |
| four machines: the other places, of 178,000 and 247,000 | 7,153 | **9,823** |

A longer patience was not built. It would let one owner's queue delay another's steps.

## Clocks that differ

The last row showed that this was not the main cause. Those steps were late even in windows in which no trip took 100 ms. And in one night the four nodes had 3,066, 37,735, 11,139 and 13,040 of them.

An agent that has seen a time over 10 ms ahead of its host's gets a ticket outside the line. Nobody waits for that ticket, and it waits for nobody. On a worker it outlasts its lead, so it is late or makes others late.
On one machine, putting one node's clock 60 ms ahead raised the late steps from 0 to 318 of 68,000. **We did not measure the four machines' clocks,** so that they differ is inferred.

| option | verdict |
|---|---|
| Follow visitors' clocks further than 10 ms | Every step of the place would be ahead, and other limits assume 20 ms. Not built. |
| Give the visitor a ticket in the future | Such a step runs alone, and holds its lane's lock until then. Not built. |
| Block it after its first attempt | That stores the agent, which costs a second record. Not built. |
| **It waits for the host's clock before its step begins, with its offer undecided** | Chosen, for leads of up to 200 ms at places whose steps go to workers. |

Such a visitor had to wait for that time anyway, if its step touched a table. One that only computes now waits too.
A transcript shows the change. **Its gain in a night was not measured.** The bound is the 3 to 5% of steps that were late.

## Steps that read the time often

With 200 agents that each read the time up to 3,000 times in a step, five steps each did not end in 60 s. We built a queue for their retries, which took 1.9 s, but still did not end with 1,000 agents.
[Decision 1165](1165-wide-steps-take-turns.md) had meanwhile done the same for late steps too, so ours was dropped. With that and 256 series, the two cases took 1.8 and 3.8 s. Their readings alone need 1.5 and 3.0.
