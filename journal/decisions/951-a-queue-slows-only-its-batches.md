# 951. A queue slows only the batches that are in it

## The problem

One batch queued 12,000 agents at one depot. Its owner meanwhile launched 200 agents a second in another batch, which never went there. They started after 8.5 s at the median, and 20 s at p99.

There were three causes.

- A [backlog](472-backlogs.md) in a verdict slowed every launch of its owner, at the source's node.
- At the depot's own node, the queue counted among the owner's agents under way.
- A home started each owner's launches in one order, so a slowed one held up those behind it.

## The options

Only the last was built.

| option | verdict |
|---|---|
| Count all load by batch | An owner could multiply its share by making batches. |
| Count only the first few hundred steps of a queue | The batch that causes the queue would lose its only brake for a queue of under a second, so its hops would take longer. |
| **Count a long queue, and a backlog, only against the batches that are in it** | The queueing batch has the same load as before. |

A place with 256 waiting steps tells its node, every 200 ms, how many they are and which batches have lately joined or left them. A home looks past the launches of such batches, and remembers how far it has looked.

Only 16 of an owner's batches are told apart. Beyond that the owner is slowed as a whole, or one that makes a batch for each launch would never be slowed.

## Figures

Six nodes and 96 places on eight cores of a very busy machine, once each.

| | before | after |
|---|--:|--:|
| the other batch's wait to start: median, s | 8.52 | 0.01 |
| p99, s | 20.27 | 0.65 |
| until the queue was gone, s | 30 | 22 |

## What is left

A new batch is not slowed until its first agents reach the queue, so [a burst](../bugs/K18-a-burst-outruns-the-backlog-report.md) can now happen once for each batch.
A home holds 16,384 waiting launches at most. With four places or fewer, a slowed batch can fill that, and the owner's other launches then wait at their client.
