# 1060. A microsecond for each reading

## The problem

A clock that stands still within a step lost rows that were keyed by the time ([PY2](../bugs/PY2-rows-keyed-by-the-time-overwrite-each-other.md)). So each reading must be later than the last.
But a [ticket](810-tickets.md) is four microseconds wide, the next one follows at once, and nobody knows beforehand how often a step will read. Two steps must still share no time, and keep its order.

## The options

Only the last was built. The others were rejected by argument.

| option | verdict |
|---|---|
| Finer readings within the ticket | A float of seconds has a quarter of a microsecond, and a `datetime` only whole ones. |
| Wide tickets for all | Every step gets a ticket. At 64 µs each, a place could run 15,000 steps a second. |
| Run on past the ticket, and close the place at the last reading, as stored agents of 0.3 do | Steps that act are safe. But one that only reads, or writes its times after a wait, shares times with the step before. And where every visit reads five times, each makes the next one late. |
| Run again with a wider ticket, always | A ticket of 0.1 s in the future pushes every later ticket past the lead at which the leader takes its clock to have been put back. |
| **Claim the span when the step has finished, and widen tickets by experience** | Chosen. |

## The rule

`leader/spans.rs` has it. A step that has outrun its ticket claims all the times that it has read. It gets them unless a later time has been recorded or claimed. Any other step that has read one of them is blocked until they have passed, and keeps nothing meanwhile.
An inline step has the place's latest ticket, so its claim succeeds, and the next ticket follows it.

Tickets grow to one and a half times what a step has needed, up to 1 ms, and narrow by a 32nd with each step that needs less. They are wide only while the place's time is under 5 ms ahead of its host's, so that a guess makes nobody wait.
Where no step reads more than four times, as in the night, no span is ever claimed, and tickets are as they were.

## Loops that poll

`while now() < end: pass` now ends, after a reading for each microsecond, and its step is recorded when that time has come. Such a step must not take a minute from its place.

- If it neither writes nor sends, it claims nothing beyond 100,000 readings, and holds up nobody.
- If it does, it fails beyond 2,000,000 readings. Two seconds is what a difference of clocks may already cost. Decision 811 called such a limit a guess, but the alternative is that one owner stops every timed step of a place.
- A stored agent of 0.4 must not fail for that, so its clock stands still from there, as it used to. Those of 0.3 keep their clock that runs by fuel.

## What it costs

One run each, of a debug build with three nodes, on a machine whose load was about 100 on 32 cores. So only the ratios mean much, and there is no figure from before the change. Every visit writes a row at one depot. No two visits shared a time.

| readings in a visit | 0 | 2 | 10 |
|---|--:|--:|--:|
| short visits a second | 6,316 · 6,261 | 4,858 | 4,695 |
| the same with 40,000 rounds of a loop | 1,152 | 1,098 | 1,021 |

Beside short visits that read twice, one step stamped 100,000 rows in 1.06 s and kept them all. The visits made 4,161 a second.

## What is left

Transaction blocks could still share a time. [PY2](../bugs/PY2-rows-keyed-by-the-time-overwrite-each-other.md) has their fix.
