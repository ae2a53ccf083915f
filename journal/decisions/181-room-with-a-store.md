# Room, now that states are on disk

## The problem

The accounts charged every byte to memory, twice, and a byte of the largest place 4.5 times. So a table could have an eighth of its host's memory. And agents of 4 MB on hosts of 1 GB stopped for good (G1):
of 200, 69 hops were made in the first 20 s, and none in the next.

## The rules

- **Disk.** Everything counts, against half of the disk. The other half is for garbage and the log. The holder that has most stops first, as before.
- **Back-pressure.** Unflushed changes are in no account. A node that has three flushes' worth makes its places wait, and refuses nothing.
- **Memory.** Only work under way counts, at three bytes for one.

The plan was to have the first two rules alone. But agents that can run, hops in doubt and letters are still all in memory, and an outage makes them pile up. So the third stays, and with it the launches' shares, the favoured launch and the search for gridlocks.
Those can go only once blocked agents and the outbox leave memory too.

## G1

| tried, with 150 agents of 2 MB on disks of 250 MB | result |
|---|---|
| An arrival may use the sixteenth of the room that large steps must leave. | It stopped after 39 hops. Six places start agents on the strength of the same free space, and overshoot any fixed margin. |
| A place whose own agents are being refused may overdraw by a quarter for an arrival. | All finished, in 35 to 86 s on a busy machine. One run, at three times the machine's cores, had not ended after 210 s. |

We first blamed starts and a purge that found no room, and changed both. CI then showed the stall again, and on hosts of 1 GB a correct launch failed with `BudgetExceeded`.
The cause was the step after a refusal. It only goes to sleep, but adds a few bytes, and so was blocked at an overdrawn place. The agent never asked again, and never left memory.
That step now needs no room, and any step that adds under a thousandth to its agent may overdraw further than an arrival.
The overdraft is a margin too, and no proof. With far more places than the room has agents, starts could pass it.

## What else it ends

A replica that is moved to a node no longer takes its memory, and a node with a tight disk now says so when repairs are planned (G3). A place that is never quiet flushes within about 30 s, so small writes cannot swell the log's index (G6). Neither has a test of its own.
[H1j](../bugs/H1j-a-runaway-away-from-home.md) ended by itself.
