# Leads that keep moving, and clocks that are ahead

Seed 2613558 showed two faults at once. A lead went between two nodes every second, and the place's clock was ahead of both, so
each move threw away what a sleeper had waited. The first cure recorded the time only in records that were being made anyway.

## The clock of an idle place

| option | |
|---|---|
| Followers let the clock creep too | No records. But a replica that restarts forgets, and the one that led may not be the one that kept count. |
| Record it at a fixed gap | A short gap costs records for hours, and a long one gives nothing to tenures shorter than itself. |
| **Record it 250 ms into a tenure, and then at gaps that double up to 5 s** | About half of any tenure counts at least, and a change of leader loses no more than 5 s. |

It costs a record every 5 s, and only at a place that is ahead and has an alarm set. Only the third was built. What is left: a leader
whose own clock is right cannot know that its successor's is behind, and records nothing for it.

## The lead

Every circle of moves has a shedding in it, since going home only ever leads to one node. So only shedding is slowed, by each node for
itself, and nothing new is sent or stored. The pause starts at 2 s and doubles, up to 64 s, while the same place is shed again within four pauses.

A longer *stay* after each arrival was the obvious way, and was not built. It would leave a slow node with a place for up to a minute each
time that its handicap faded and it was tried with more (journal 50). A pause that runs from the last shedding is over by then.

With the clock's cures taken out, so that the seed fails as it did:

| | elections | end |
|---|---|---|
| no pause | 141 | stuck at 96 s |
| pause | 43 | every promise kept |

The 16-node night at 4KiB, run alternately on a crowded machine, made 107, 128 and 146 thousand hops a second without the pause, and 134, 132 and 143 with it.

A lead can still go to and fro about once a minute for as long as its nodes disagree.

## Twins that stayed apart

A partner is now timed by `lag::Stopwatch`, and the usual lag is found in one place. The handicap keeps its own threshold (twice the usual,
and at least 20 ms, against twice and 20 ms more): it was measured on separate machines, and it has a queue as a second condition.
`Promptness` is a slow average over all partners, and `Lags` a quick one for each node. Patience taken from `Lags` would grow with the very
slowness that it is there to catch.
