# 472. Overload that other nodes cannot see

## The problem

[351](351-fewer-packets.md#overload-in-a-large-cluster) found that a large cluster starts far more agents than one busy place can serve, and blamed the sum of the nodes' limits.
We launched 60,000 agents on 48 nodes and 96 places, on eight cores. Each goes to one hub, takes 10,000 turns of a loop, and goes on. These are single runs, and all 60,000 had a result.

| | all done, s | an agent's longest hop, median, s | the longest of all, s |
|---|--:|--:|--:|
| `1b833eff` | 23.3 | 10.5 | 20.1 |
| nodes must earn their limits | 22.8 | 11.0 | 19.1 |
| and places report backlogs (`f440c8b8`, which has other gains too) | 18.3 | 4.7 | 10.5 |

## Earned limits

All nodes together get only eight full limits for nothing. Beyond that, a node may have as many agents under way as it takes steps in about a second. Up to eight nodes, nothing changes.

**This gained nothing by itself,** here or in a night of 9,000 agents with `--hub 0.4`, where a hop's p99 was 1.9 s with it and 1.4 s without, at 11,600 and 12,400 hops/s. That night had too few agents to pass the new limits by much.
We kept it because it bounds how many agents the nodes start before a backlog is reported. We did not time the backlogs without it.

## Backlogs

Our guess was incomplete. An agent counts at its source only until its verdict, and a place gives that after 250 ms at most, even if the step has not run. So only the hub's own node saw its queue, in a cluster of any size.

| option | verdict |
|---|---|
| Hold back the verdicts | Hops would stay in doubt for as long as the queue, and their sources would take the place for silent. Not built. |
| Report the node's load in each verdict | Once launches stop, so do the verdicts, and nobody knows when to go on. Not built. |
| **Report how long the tenant's queue will take to drain** | The source's node slows that owner's launches for all but a second of it, and for 5 s at most. Any later verdict without a backlog ends that, so a place that was only held up costs little. |

Hops still take seconds. A place measures its rate for 200 ms before it reports anything, and a node hears only when one of its own agents gets there.
