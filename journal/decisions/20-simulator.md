# The simulator

**The problem.** The promises are about what happens when several rare things meet, and real processes reach perhaps one
such meeting a minute, never twice the same. The node does no IO so that it can be run on a simulated world instead.

## Choices

**The oracle is the language, not the node.** Every agent leaves marks: one step takes the place's next ticket, writes a
row and prints a line, with random bytes in both. So one check serves every workload, cancelled or not. The rows must be
exactly the printed lines, each actor's marks must be those that its arguments imply, and a place's tickets must be 1 to N.
Outside clients take tickets too, which makes linearizability a comparison of two numbers, with no search over histories.

**Clients and faults are `async` scripts** on the world's own queue of events. A fault is five lines that do harm, wait and
undo it. There is no runtime under them: one future is polled whenever an event wakes it.

**Two invariants look inside**: replicas that stop at an index have equal states there, and what is applied is on a majority
of disks. They are there because a breach takes a second fault to reach a client. Three planted bugs fall to them.

**A bad disk counts as good again when its node says that it has recovered**, not when the simulator can see that it has.
That is what an operator would go by, so a node that says it too soon loses data here.

**Half of the seeds are frenzies.** Ordinary seeds held about 12 elections each, and overwrote a
log's tail in 12% of seeds. With timeouts and faults ten times shorter it is 32 elections and 40%, at twice the cost: 0.27 s
a seed against 0.14 s, in a release build on a busy machine.

## What it found

| first seed | bug | fix |
|---|---|---|
| 14 | A place heard of a cancelled batch before the launch's home did, and stopped a child. Its parent caught `AgentFailed` and **returned a wrong answer**. | The doomed step tells the home of the cancel before it tells of the end. |
| 423 | A late copy of an append named code that every node had freed. Later appends queued behind the fetch and kept it alive, so that follower never took another entry. | An append below the commit index needs no code, and nothing queues behind a fetch that has had to be retried. |
| 607 | Launches on offer counted towards a node's congestion. With enough homes they refused each other in step, for ever. | Only hops count. |

## That the checks can fail

`crates/sim/planted/run.sh` plants each bug in turn, and runs seeds from 0.

| planted | first seed | caught as |
|---|---|---|
| acknowledge before the sync | 0 | an entry applied while on one disk |
| apply a retried write twice | 0 | a ticket that nobody holds |
| forget a refusal | 0 | a launch that never ends |
| read without a quorum | 1 | a stale read |
| offer before the commit | 4 | one ticket with two holders |
| drop the sender's counter | 6 | output out of turn |
| commit a long step unchecked | 8 | one ticket with two holders |
| take a timeout for a refusal | 45 | a ticket that nobody holds |
| vote with an empty disk | 48 | replicas differ |
| vote with an old disk | 80 | replicas differ |

## Known gaps

- `SetCapacity` has no session, so a late copy can undo a newer one. The simulator sets capacities again and again after the
  storm to get past that.
- No disk is ever full or damaged, as opposed to empty or old: the node never sees either, since they end in the server.
- How soon a hop in doubt resolves after healing is not measured. All the work must end within 90 s.
