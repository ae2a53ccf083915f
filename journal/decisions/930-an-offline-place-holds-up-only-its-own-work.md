# An offline place holds up only its own work

## The problem

With 2 of 32 nodes dead, 18 of 600 places had no quorum. A batch of 3,000 launches that avoided them could not be launched, read or forgotten.
Its ids were claimed at all 600 places, and `results`, `cancel` and `forget` asked all 600. With three regions the claims were safe already (300), but the three commands still waited for a region that was cut off.

## Where the claims go without regions

Only the last two were built. The others were rejected by argument.

| | what is wrong with it |
|---|---|
| At the launch's home | A repeat that names another home starts a second agent. |
| In the metadata group, or at one group for all batches | One pair of dead nodes stops every batch. |
| At registrars that the batch chooses among the places that are up | The choice needs consensus among three keepers, which retirements and losses merge. Loss recovery needs the registrar to follow from the id. |
| At one place, chosen by the batch's name | One group takes all of a night's launches, and an offline depot still stops batches that avoid it. |
| At all of a few registries, as with regions | An earlier attempt built this. A pair of nodes in any registry stops every large batch. It listed them among the places of `cluster.json`, which broke scripts, and 100,000 tiny launches took 2.6 s against 1.7. |
| **At a panel of registries, chosen by the batch's name** | A batch's claims and arguments are on 3 to 24 nodes. Only a new cluster gets them. |

There are five panels. Their nodes are chosen so that no two share a place, which is possible for every size from 14 nodes on that the test tries. A panel has at least six registries, so that several threads share the claims even on three nodes.
The panels follow from the range of registrars, which records already name: no earlier cluster has more than 24 registries. So neither the map nor any record of a claim has changed, and no claim ever moves.
That is the whole argument that a repeat finds its claim across the switch of formats. The price is that an existing cluster without regions gains nothing.

A small cluster gets no registries. Any two of its nodes share a place, so a registry fails as often as a depot, and whoever loses two disks would have registries to give up as well.
My first rule gave them to every cluster of 12 nodes. A test with 24 nodes and one place showed that the batch then needs more nodes than before.

## How a batch's homes are known

| | what is wrong with it |
|---|---|
| The gateway records a new home at the batch's keepers before it launches there | A new protocol, with a quorum among groups that can retire or be lost. |
| The registry scans its claims | No new state, but each question costs as much as the batch is large, and a reader asks five times a second. |
| **The registry notes a new home in the record of the claim** | It needs format 15, so older batches still ask every place. |

The list needs no recovery of its own. A stand-in keeps none, a claim that comes from elsewhere drops it, and no list means every place. A registry that goes on from an old copy halts if it has forgotten an offer, so it cannot have a list that is too short.

## Closing a batch

Agents and copies of outcomes are anywhere, so every place must still learn of `cancel` and `forget`. The gateway tells them all directly, as before, and gives up when none has answered for a second. A registry then sends the rest a letter.
Sending letters always would have saved that second. But `cancel` would have been weaker in a healthy cluster too, and a first letter from a registry makes a place allocate an array as long as the registry's number.

Three things would have been wrong, and the model (`crates/model/src/registry.rs`) or the simulator has each:

- A hold that only the listed homes know lets a launch in at a new home. So the registries are told first, and hold claims themselves.
- A place that missed `forget` can become the stand-in of a lost registry, and would run a forgotten launch again. So every place sends that stand-in its closed names, and the stand-in passes them on.
- Letters for a place that is away for a week would pile up. After 16, one blank letter stands for the rest, and the whole list follows it.

## Measured

With the same two of 32 nodes dead and 18 places offline, all 3,000 launches are acknowledged, read and forgotten. Before, 86 were never acknowledged and the other two commands did not end.
