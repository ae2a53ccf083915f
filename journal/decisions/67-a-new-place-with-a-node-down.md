# Adding a place while a node is down

**Problem.** With one of six nodes killed, `place add` did not return in 20 s, and then `table create` hung too, since it needs every place.
There were two causes. The replicas were chosen by load alone, without asking who was up. And a replica with an empty disk must hear from
both its peers before it takes part, so a new place needed all three of its nodes.

Choosing nodes that are up mends only the first. A cluster of three has no choice, and a node may go down just after it was chosen.

## Options

Only the last was built.

| option | why not |
|---|---|
| A replica that creates the place when it first sees it in the map skips the questions. | A disk that is rolled back to before the add sees the place for the first time again, and has forgotten its votes. |
| Skip the questions if the one peer that answers is empty too. | The asker may have committed with the silent node, and been emptied since. |
| Begin with one replica, and grow. | A group of one has the worst failure cases that we have, and growing needs the third node anyway. |
| **Record in the map which run of each node was going before the place existed.** | Chosen. |

Every start of a node already has a random identity. The server asks all nodes for their status before it edits the map, and the edit records
the identities of the three that it chose. A process that finds its own there has been running since before the place existed, so it cannot
have forgotten anything, and takes part at once. Any other process follows the usual rule. The record is cleared when a seat first changes hands.

The same statuses say who is up. A node that is down is still chosen if the alternative is two replicas on one host: that would last,
and the place serves with two nodes anyway.

My first version gave such a replica an empty list of peers to ask. But a replica with an empty list begins to rejoin when a seat changes hands,
which would have stopped a working leader. Now it keeps its list, and only starts as having finished.

**Figures.** The same two commands now take 0.9 s together (one run, on a busy machine).

**Similar cases.** `node add` with another node down waits for its share of that node's groups, and says so. No place stops meanwhile, because a
seat moves only while the group's other nodes are up, and only to a node that is up. I left that as it is.
