# 142. Three stalls for room

Each of these stopped real clusters for good, with no fault or with one.

## Full places that wait for each other (G2)

With `--capacity 100`, a night of 4,000 agents stopped. Three full places each held agents in `travel` to the others.

An agent in a `travel` with no timeout is *patient*: its program does not run again until it has left. A full place now takes a patient agent from a place that is at least as far over its capacity,
if it then runs no more than it may (`state/capacity.rs`). In any ring, the place that is furthest over can send an agent on.

| option, none of them built | why not |
|---|---|
| Two agents change places | It does nothing for a ring of three. |
| Each place may take one agent more | Full places outside the ring can fill all those spare slots, and the ring stops again. |
| Patient agents do not count at all | A place before a closed one would take any number. |
| Act only when every agent at both places is patient | Each gap is taken by an agent from outside, and the next needs all to be waiting again. We expected some ten hops a second. |
| Count any retry loop as patient | A timeout, or a loop around `go`, runs the program while its room is given away. |

That night now ends, in 42 s on a busy machine, with 30,705 refusals in 140,456 hops.
Agents that the first release compiled are never patient, and nor are hand-written loops. Those can still wait for each other.

## One disk that is nearly full (G4)

A place kept within the least of its three disks, and ignored one only below 32 MiB free. Its own limit kept the disk above that, so it waited for ever. Killing the node ended the wait.

A place now ignores one tight disk while the other two are alive and roomy, and that node gives up the leadership. The cost is that the node may fill up, and the place then runs on two replicas.
`status` names it before that, and `--wait-healthy` waits. Memory is still the least of the three, because a node that outgrows its memory is killed, again and again.

## Failed states that fill `agent_memory` (G5)

The states of 20 failed agents kept out all their owner's later launches, and `stuck` showed nothing. They now count only against their own batch, and `stuck` names the node.
Not counting them at all would let one failing batch take a node far beyond `agent_memory`, which `known:failure-states-fill-the-nodes` forbids. The account of memory still bounds all batches together.
