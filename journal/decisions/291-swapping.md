# Agents that wait for memory are swapped out

## The problem

Launches that each needed more could hold all of the nodes' memory between them. Homes, places and nodes added up what such launches held, and after half a minute failed the larger half ([181](181-room-with-a-store.md)).
So a correct launch could fail for what others held, although the disks had room for all.

## Choices

| design | result |
|---|---|
| Park a waiting agent for a random few seconds, as a refused traveller does. | Built first, and not kept. Agents came back whether or not there was room, which costs a read and a write each time. |
| Park it with the memory that it needs, and bring it back once that is free, each owner's oldest first. | Chosen. |
| Take only the image out of memory. | Every user of an image would need to know. Not built. |

That removed the search for gridlocks, with its letter, its change, its decision at the home and its field in every packet.

`store:agents-that-outgrow-memory` has 90 agents that grow to 8 MB, on hosts of 1 GB. They all finished in 27 s, and the largest node took 624 MB.

## What it costs

A batch of agents that all grow for ever is stopped later: each goes on until it would not fit alone. Of six such launches in the simulator, one used to fail within 90 s, and now none does. They take turns on the disk meanwhile, within their owner's part of it.

## What went wrong

With both designs, twelve growing agents stopped for good in a transcript. We blamed the random returns, but the cause was elsewhere. A large value that was in use before the last flush counts as work under way until the next, and so did a swapped agent.
That transcript never flushed, and a real node would have after half a minute. A node now flushes such values at once while memory is short.

## Why there are still three rules

The aim was a disk quota and back-pressure alone. Hops in doubt, letters and waiting launches are still all in memory, so the rule for holders applies to memory as well as to the disk, and launches keep their shares.
The favoured launch now serves disks too, where nothing can be swapped.
