# A handover goes in parts

## The problem

A retiring place sent all its launch records and outcomes as one letter. That was refused above 256 MiB, and 150 MB could abort nodes of 1 GiB ([D3p](../bugs/D3p-a-handover-and-little-memory.md)).

## The design

The first letter has the homes without their maps. Applying the verdict on a part puts the next part in the outbox. So the handoff's own guarantees order the parts, a new leader at either end goes on where the last one was, and "the outbox is empty" still means that the handover is complete.

| question | chosen | the other way |
|---|---|---|
| How many parts are under way? | One, of up to 2 MiB. | Several would be faster over a wide area, but need numbers and a count at the successor. |
| How large is the first? | 4 KiB, and each next one eight times that. | With one size, the simulator's small homes would never need a second part. |
| What decides where a part ends? | The sizes of its values in memory. | Their encoded sizes. But outcomes are compressed, and two versions of the compressor would make replicas cut at different keys. |
| What becomes of timeouts? | Each home has its own clock, as an offset from its place's. | Translating each one, as before, would rewrite every launch record. |

## What is left

If the successor's disks may be too small, the retiring leader reads all its homes in one turn, to measure them compressed.
