# 1160. Waiting ticks and clocks before `finalize`

The fixes of CD3, CD5 and CD7 used format 16, so all three remained in a cluster that was upgraded but not finalized. Four new cases showed that: 2 ticks were dropped, a tick ran after `pause` and after `delete`, and 8 of 25 schedules ran a past tick.

## A tick that waits for its place

| option | why not |
|---|---|
| Store `begin_by` in format 15 too, since release 0.4 ignores unknown fields | A driver of 0.4 makes the batch without clearing it. `pause` would then skip a tick that has a batch, and nobody would finish that. |
| **Start a tick only once its place and its batch's registrars have answered** | Chosen. Until then it is not a run at all, which both releases take for waiting. It costs each tick one more round of questions. |

Under `--overlap allow` only the place is asked. The ticks of one setting start in order, so one whose registrar is down would hold up all the others, which release 0.4 ran.

That leaves those registrars, and the moment between the answers and the batch, which is why format 16 stores the leave instead.

## The time at a node without neighbours

| option | why not |
|---|---|
| Refuse the command there | A client that knows only that node could not pause a schedule. |
| **The median of its own clock and the times in the metrics of the keeper's nodes** | Chosen. Every release sends those. |

In release 0.4 such a time is the node's clock at its start plus the time since, so it misses a clock that was mended later. That was DA9. This release sends the clock as it is, and takes the old kind only for a bound.

## Ticks while the keeper is down (KB26)

These were thought through. [Decision 1230](1230-another-registry-takes-over-the-schedules.md) built the second.

| option | what stands in the way |
|---|---|
| A place that has a copy drives the schedules | A change is confirmed by the keeper and *any* second place. The copy may lack a confirmed `pause`, `delete` or `set`, so a late tick would become a wrong one. |
| A majority of three fixed places holds each schedule | It needs ballots over the documents, and a change of members at each retirement and loss. Two dead nodes of five can still take two of the three. |
| Each schedule is kept at its own `--place` | Its ticks need that place anyway, so this is the most promising. But `list`, `set --place` and the gauges then span places, and a paused schedule must be found by its name while its place is down. |
