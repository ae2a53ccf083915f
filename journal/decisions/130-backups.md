# Backups: the cut travels in the map

## The problem

The manual explained how to restore the nodes' files, but not how to copy them. Loaded nodes that were each copied atomically, a second apart, gave a
restored cluster in which 6 to 8 of 12 places halted: one place's copy held a verdict on an offer that another's had not yet made.

## Choosing the cut

| option | verdict |
|---|---|
| Copy each place when it suits. | The model holds an agent twice (`cut --flaw early-offers`). |
| Stop all hops, and then copy. | Correct, but one place that is down stops the rest. Not built. |
| Give every offer and verdict its sender's cut number, as in Lai and Yang's algorithm. | Correct for hops. It adds a field to each, and covers neither the coordinator's commands nor the map. Not built. |
| **Order the cut by an edit of the map that raises `directory_version`.** | Chosen. A node already holds a packet back until it knows what the sender knew, so this is the same algorithm with no new byte in a hop. The map of that version is part of the cut. |

## Clients are channels too

Numbers on messages order only what places send each other. A launcher that has had its last acknowledgement from one place then tells another that it has
finished. If the first has cut and the second has not, the backup holds a finished launcher without its launches. The model finds this
(`--flaw unconfirmed-commands`).

| option | verdict |
|---|---|
| Clients send the newest map version that they have seen. | Misses `curl`, and a script of several commands. |
| A place that has cut holds its replies until all have. | A pause for as long as any place is down. |
| **Prepare every place first. A prepared place has its map confirmed before each command.** | Chosen. Commands cost a round trip to the metadata group until the cut. If that takes a second, the place gives the backup up, and the client begins again. |

The first sketch let a place be prepared again after it had given up. A late copy of the command then hides the writes in between (`--flaw prepared-again`).

## Reading and loading

Every replica pins its state, in memory. Reading through the leader was the first plan, but a restarted node has no pin and soon leads again. So the client
names the replica. Replicas may encode a state differently, so a place is read again from its start when its source dies.

A restore could write the nodes' data directories. Those would have to be carried to each machine, and would not follow `serve --data`. Instead the pieces go through each
place's log, which replicates them, and makes an interrupted load resumable, with no new protocol. The cost is that the last change decodes the whole state on the replica's thread.

A handover or a loss need not call a backup off, because the map is in the cut. The backup fails only if a place is gone before it has been read, and it then begins again.

The seam to the store is `Replica::read_backup` and `State::finish_loading`. Everything above them sees only pieces of bytes.
