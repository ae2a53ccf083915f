# Owners share the cores

## The problem

Beside an owner whose agents never rest, another kept between a sixth and a hundredth of its rate. Each place and each pool served its tenants in turn.
But a turn may cost 50 µs or 50 ms, nothing added them up across places, and nobody was charged for records or flushes.

| option | |
|---|---|
| Run every step in one fair pool | A plain hop would pay for a trip to a worker, and records would still be free. Not built. |
| A window for each owner, of work that is begun and not committed | A place that cannot commit would hold its owner's window everywhere. Not built. |
| A rate for each owner at each place | All places would go on at the same moment, and a busy place would get no more than an idle one. Not built. |
| **The node keeps one account for each owner, and stops it at the place that overdraws** | Places go on one by one. A replica still depends only on its inputs. It replaces the ration of fuel. |

Costs are estimated from fuel, items and bytes, because a place has no clock for CPU time.

## What each change gained

These are the parts of its rate that the travelling owner kept in `benches/neighbours.py`. Each is one run. The first three rows are from eight cores of an overloaded host, with 120 places,
and 800 tours in the first and 1,600 in the others.

| | spin | loop | grind | conflict | hoard |
|---|--:|--:|--:|--:|--:|
| a ceiling of 30% of the cores | 37% | 25% | 33% | 35% | 25% |
| the ceiling falls while commits queue, and two busy owners are not bystanders | 50% | 65% | 49% | 66% | 30% |
| the same again | | | | | 37% |
| with flushed bytes charged, on 32 idle cores with 600 places | 48% | 62% | 27% | 80% | under 9% |

## Failures

- **A part of the cores is no limit** if the host has less CPU than that, or if the disk is what is short.
- **Admission undid the sharing.** Any second owner counted as a bystander, so the node admitted few of the travelling owner's agents, for the sake of an owner that only loops.
- **Forgiving debt leaks.** A cap of five seconds, and later a pardon for the owner that used least, each let all of an owner's places go at once. In a model of the node it then took 99% and 73%.
- **A throttled owner looked like a starved one,** and so held back its rival while a quarter of the modelled node was idle.
- **Hoarders stopped everyone at full size.** We took the cause to be this: while flushes were behind, every place paused in proportion to its records, including images that only pass through.
  Those no longer count, and lagging flushes lower the ceiling too.

## What it does not cover

A step is charged when it ends, and every place takes one more before it is first stopped. So dear steps that are already queued still run, which matters to a rival that needs only a second.
One heavy record is still applied all at once (H8e), letters are not throttled (H8f), and a lock is not a matter of CPU (H9c).
A rival with a crowd that waits for something else, such as one hot row, holds an owner to half of the node, and to less if that owner makes commits queue.
