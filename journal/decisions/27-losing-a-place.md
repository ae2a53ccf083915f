# Losing a place: the fence, the census, and a place that has forgotten

The census had been written and never run. It was read cold first, and then given to the simulator.

## Is the cut consistent?

For agents, yes. Once every place has begun `Watch`, a living agent is at a place that notes it, or is in an outbox that
`Watch` drains into such a place. For letters it was not, and the fence leaked. Found by reading:

| fault | remedy |
|---|---|
| A letter to a lost home could reach its old replicas, at a node with an old map, and be accepted there. | A channel begins again in the loss's *era*: the top 16 bits of its numbers. Only the stand-in answers to those. Naming the decider in each verdict would have done too, at a cost to every hop. |
| A second loss fenced the first again, and dropped the letters of new launches at its stand-in. | A fence applies once for each era. |
| A place added later would never have fenced. | A place fences from its directory, not on the steward's order. An order of another era is not answered. |
| A machine's letters were counted until `Report`, and another place may have reported before sending them. A healthy launch could be written off. | They are counted only during `Watch`. |
| The same, for an agent whose caller had yet to post that it had left. | The phase `Part`. |
| A new steward gathered batch names from places that had cleared them. | They are kept. |
| A machine that waited behind a lost letter was never answered. | A write-off answers it. |
| `forget` withdrew the only means of stopping an agent whose record was lost. | After a loss, forgetting stops them. |

Found by the simulator (seed 7000815): a child whose birth was lost, and that had ended before the census, was seen by nobody, and its
output vanished unremarked. Unread letters and letters posted during `Watch` now count as sightings. And seed 7500609: a new
steward asked about `Fence`, and places answered about the `Watch` that they had reached, which waited for a stand-in that had not been told.

Found later (seeds 7497971, 7502597, 7503613, 7505927): a launch ran twice. Its home started it and was lost before the client heard, so
the client asked again. The stand-in refuses the batches that the census names, but those were only the ones with a living agent or a
surviving record, and this launch had already ended. Now a place keeps the name of each batch that takes a step there, until it is
forgotten, and hands the names on when it retires. Refusing *every* batch would need no memory, but a share of all later launches would
fail for ever. Left open: a batch whose records and steps were all at lost places leaves no name, even if it wrote through a `resource` handle.

## Evidence

Seeds from 7,000,000 cut places off, or stop only their letters (from 7,500,000: their verdicts), declare them lost alone, together and
among retirements, and let their replicas come back, under all the other faults. Launches that never go near them are judged as
strictly as ever, so a false report fails. The first 3,000 pass: 4,691 agents reported, 1,839 of them with state, and 92 seeds in which
a launch was stopped for lost letters.

Not draining the outboxes is caught at the 5th seed. Resuming a hop in doubt was *not* caught at first, because a verdict and the
agent's next hop were always cut off together. That is why verdicts can be withheld; it is now caught at the 9th such seed.
Counting letters until `Report` was not caught in a run of 80 s: that remedy rests on the argument above.

## A place whose disks have all forgotten

It halts when an offer's floor, or a verdict, rests on something that it has no trace of. A probe below the floor is answered with the
latest verdict, so that a forgetful *sender* finds out too. A deposed leader also lacks some of the past, so the halt is a record, which
only a current leader can commit: hence no false alarm.

Left out: a place that nobody talks to cannot tell. It would take a stamp, drawn when a place is founded and held by a witness.
