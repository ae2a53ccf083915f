# Three leaks in an owner's ceiling

## The problem

After [271](271-owners-share-the-cores.md), an owner still kept under half of its rate beside the neighbours `grind` and `hoard` of `benches/neighbours.py`.
With 150 places and 1,000 tours it kept 84% beside `spin`, 65% beside `loop`, 54% beside `conflict`, 36% beside `grind` and 39% beside `hoard`, in one run each.

Every figure here is from eight cores of a machine with two to five runnable threads for each core, so each is rough.

## What was wrong

The last two showed in a trace of one node's accounts.

| leak | change |
|---|---|
| A long step is charged when it ends. Hundreds were queued at the pool, beyond the reach of a throttle. | The ceiling also limits how many of an owner's long steps run at once. |
| A place that got a new leader forgot its throttle, and the node did not repeat it. | The node repeats it at each charge. |
| The last agents of a batch are no crowd. So the hoarder had the whole disk again, and they crawled for many seconds. | While commits queue, an owner whose runs cost over 20 ms each yields to fewer agents. |

These runs alternated, with 180 places. Both sides have the second change, which was not measured alone. Nor were the other two measured apart.

| | without | with |
|---|---|---|
| `grind` | 29% · 40% · 79% | 109% · 76% · 62% |
| `hoard` | 30% · 36% · 36% | 50% · 54% · 53% |

The tours alone took from 1.8 to 5.2 s, which flatters the second row: beside the hoarder they took 8.3, 5.2 and 11.0 s without the changes, and 6.3, 6.1 and 9.7 s with them.
With only the first change and 280 places, `grind` left 71% and `hoard` 9%.

## Not built

- **Long steps at the idle priority.** They would starve beside a night, and some hold locks.
- **Any rival is a crowd while commits queue.** Commits always queue in a night that runs flat out, so a few errands would hold it to a twentieth of the cores.

At first a heavy owner stayed held for over a second after its rival had left. A rival now needs one agent on average. The runs above are from before that.

## What is left

A flush writes an agent's whole image, however little of it has changed. With 280 places, the tours stood still for over a second at a time while the hoarder was throttled, which we put down to the disk.
Flushes and compactions are not shared by owner.

With all the changes, 600 places and 1,000 tours, one run each left 54% beside `spin`, 52% beside `loop`, 66% beside `grind` and 41% beside `conflict`. We did not trace the last, and did not run `hoard` at that size.
