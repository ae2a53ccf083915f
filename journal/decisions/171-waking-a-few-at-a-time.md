# Overdue agents are woken a few at a time

## The problem

A change of the clock woke every sleeper that was due, and the cancellation of a batch woke all of its agents. That was free while they were all in memory. With 2 million sleepers of 4 KiB on disk, it would read 8 GB into each state, in single records.

## Choices

Only the last was built.

| design | verdict |
|---|---|
| Wake an agent without reading its image. | The scheduler's queues, and each agent's other 300 bytes, would still be in memory. |
| Each change of the clock wakes a fixed number. | Every step changes the clock, so that sets no pace. It cannot count bytes either, because a replica may lack an elided image. |
| The leader wakes them, with a change of one byte for each. | The leader may go by what only it knows: its memory, and which agents are on disk. |

A turn reads 192 KiB from the store, which is about what it can run. It pauses if the woken agents pile up. It never stops, because the agents that are awake may be waiting for one that is not.

A cancelled batch leaves two cursors: one among each home's launch records, and one among the place's outlines. If a letter or an alarm gets ahead of a cursor, the cancellation is applied first. So a cancel takes effect when it is committed, as before.

## A wrong first guess

The first version woke 32 agents a turn, and paused by the size of all active agents. Agents in doubt towards a dead place would then have slowed every timer, and a crowd of short sleepers would have delayed other owners. Now agents that are in memory anyway are not counted, and only growth causes a pause.

## What is left

Alarms fire in the order of their times. So if very many agents on disk fall due together, a later timer at that place waits until they are awake, whoever owns it.
