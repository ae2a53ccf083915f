# 811. A clock that stands still, and one that counts fuel

## The problem

`now()` used to advance with fuel. Steps that ran side by side then covered overlapping spans of time, and no order of them is right. So [tickets](810-tickets.md) need a clock that stands still within a step.
That breaks a loop that polls the time, and work that is timed within one step.

## Loops that poll

| option | verdict |
|---|---|
| After 1,000 readings, run on by fuel | The prototype. It is safe, but a step that stamps many rows would leave its ticket, and every timed step of the place would wait out its span. |
| Fail after so many readings | A guess. Stamping 100,000 rows is no such loop. |
| Make the reading a wait | It would cut a step in two, and steps are atomic. |
| **Let it run out of fuel, and say why** | Chosen. The error gains a sentence if the step was still reading a stopped clock in the second half of its fuel. |

Stored agents of earlier releases cannot be corrected, so their clock still runs on, once a step has spent ten million units. Their ordinary steps stay within their tickets.
The first version left out those ten million, and moved by at most 10 ms a reading. A loop that only just fitted its budget would have failed after the upgrade. The clock now catches up.

A parent's `join` is a wait even if its step passes it, so each must give a new time. Refusing to pass a `join` after a reading would cost a parent that logs each result a step for each child. Its ticket is wider instead, for up to 60 joins.

## Timing work

`time.perf_counter` and `time.process_time` count fuel, and order nothing.

| option | verdict |
|---|---|
| A new native | A node of the last release could not link the program during a roll. |
| A count in the resident | A new stored format, for a rare use. |
| Only the fuel of steps that read it | Work before a wait would be left out. |
| **The host adds to a global of the module `time`** | Chosen. The image carries it through waits and hops. |

Programs time waits with `perf_counter` too, so between two readings it moves by the fuel or by the steady clock, whichever is more. Their sum would count a long step twice.
In a transaction block it counts only its own readings, since the rehearsal and the replay must agree even across releases.
