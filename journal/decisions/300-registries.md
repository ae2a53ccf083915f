# Claims that no single region holds

## The problem

A launch's id is claimed at a registrar that a hash chooses among all places. With one region of three cut off, a third of the launches in the other two were not acknowledged.
The simulator's test of a cut region hid that, because it measured only the launches whose registrars were elsewhere.

## The options

Only the last was built. The others were rejected by argument.

| | what is wrong with it |
|---|---|
| Claim an id in its home's region. | A repeat that names a place in another region would start a second agent. |
| Claim it at a majority of three places, one in each region. | Three times the claims. Three repeats with different homes can each win one vote. Loss recovery, `forget` and finding a launch all assume one registrar. |
| Claim it in the metadata group. | Every launch of the cluster waits for one group, and loads it. |
| **Claim it in one of several groups that span three regions.** | A claim's commit crosses the wide area. Two nodes that are down in different regions can stop a group. |

Such a *registry* is a place with another standing. So it needed no new protocol, and backups, repairs, `accept-loss` and `declare-lost` work on it as they are.
Its replicas are the nodes of equal rank in three regions, so a node gains two distant neighbours. Its commit times are left out of the node's health and admission.

Only a cluster that begins with three regions gets registries. To give them to an existing cluster, every old claim would have to move, or every batch would have to be listed
in the map as old or new. That was not built. Such a cluster keeps its registrars, so every stored claim is found where it was.

## Witnesses and successors

A home ranked its witnesses by the nodes that they share with it, and then in the order of the places. It gives each silent one half a second. Places from a file are often listed by region,
so it might have tried hundreds in a region that is cut off. Now the regions take turns, and the home's own wins a tie. We did not always put it first: in a region of three nodes, every place shares all its disks.

A retiring place handed over to the next open place, which by default is in the next region. Now it is the next in its own.

## Measured

In the simulator (`crates/sim/tests/wide.rs`, round trips of 20 and 70 ms), with a region cut off, all 201 launches that avoid it finish, whichever registry they have.
From a launch to its first step takes a median of 106 ms when all is well. Hops take 31 and 56 ms.

## A stall that was fixed on the way

A hop stayed in doubt across a lasting cut. We took the cause to be that the answer to `WantClocks` ignored its question's path. That was only half of it. The hop's own retries made the two nodes a busy pair,
and a busy pair went directly even after a search had found that only a relay answers. Both are changed, and `net/overlay/tests.rs` has a test of each.
