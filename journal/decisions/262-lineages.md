# 262. Lineages: a bookmark that another machine has outdated

## The problem

[190](190-bookmarks.md) left a hole. A node is moved to another machine, confirms a write with one peer, and within two minutes is moved back onto its old data while that peer is dead.
Its old bookmark matches its old disk, so it elects a leader with the third replica, which lacks the write. A scenario in `sim/src/regressions/lineages.rs` showed two different committed entries at one index.

## Options

Nothing on the first machine can show the move. But the run on the second had no bookmark, so it had to ask the third replica before it could confirm anything.

| option | verdict |
|---|---|
| A shorter expiry | Safety would still depend on a clock. |
| Put the node's age, which neighbours repeat, in the bookmark | They forget it when they restart. |
| Neighbours store the last incarnation that they saw | A process that crashes twice in quick succession would be taken for a moved one. |
| **Neighbours store the last run that began without a bookmark** | Chosen. It costs one small write when a neighbour reboots. |

A node that is told that its lineage has been superseded begins a new one, and its replicas that have yet to recover do so as after a reboot. A false alarm therefore costs only the benefit of the bookmark, once.
That happens if a neighbour was away for the whole of a lineage's first run.

## Limits

A neighbour takes the announcement that arrives last for the latest. So a packet of a lineage's first run must not be delayed until after a later run has started elsewhere and recovered. A lane's newest connection replaces the older ones, which rules that out on a direct link.
`crates/model` does not move nodes between machines, so only the simulator's scenario covers this.
