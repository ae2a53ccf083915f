# Changing the cluster: seats, not Raft's membership changes

**Problem.** Replicas must move while the cluster runs, and any disk may have been emptied or rolled back. Raft keeps its configuration
in its log, so such a replica does not know who its peers are, which is just what it needs in order to ask them before it votes.

| option | steps for one move | what an empty disk needs | while it moves |
|---|---|---|---|
| Raft's single-step changes | learner, voter, drop: three entries, and the map's edits | a configuration in every checkpoint and snapshot, and a rule for which to believe; a rejoin rule for two and four voters | three full copies serve |
| **Seats** | two edits of the map | nothing new: the map names the peers, and an epoch shows when it is old | two serve; the third is in transit |

Only the second was built, so the first has no figures. A new occupant is the old one restarted, on its own disk (sent over) or on an
empty one, and the rejoin rule already covers both. The price is that a move counts as a replica down. So the steward begins a voluntary
one only while the other two are sound. Letting a live node's successor start empty would have been less code, and was rejected:
it spends the place's one bad disk on purpose.

Removals travel in every packet's header until the map shows them, because the keeper may be among those that are stalled.
A keeper that has lost two disks is founded again from the newest map, not revived from its survivor's log, which may end in versions
that were never committed and that differ from those that nodes hold.

**Figures.** One run, the dev profile, a shared machine: 5 nodes, 200 places, a night at 2,000 hops/s.

| | replicas moved | seconds |
|---|---|---|
| `node add` | 100 | 1.2 |
| `node remove`, up | 100 | 1.7 |
| `node remove`, killed | 121 | 1.7 |

No full second had fewer than 1,973 hops, the slowest hop took 243 ms, and there was no violation. The places were small.

**What the simulator found,** in the first 7,000 seeds from 5,000,000. The next 2,500 were clean.

- I had barred a seat's old occupant from taking it back. When the newcomer was removed, it could be the only node free.
- I had assumed that a node with an old map always knows somebody who is left. Now its silent neighbours send it theirs, and the
  transport admits a certified node that is newer than its list.
- A replica rolled back to when it had the only seat had nobody to ask, and stayed rejoined when the newer map came.
- The wiped founder of a cluster of one, started from its first directory, is a new cluster for all that it can tell. We first made
  that a limit, and had the simulator update the directory, which no command did: the map that `node add` records may still seat the
  founder alone. After a review, the node itself records the map there before it shares a group, and the simulator does only that.
- The review also found that a keeper of two seats, one of them removed, had no quorum and was never founded again. A test with real
  processes covers that. The simulator does not, since it gives up no disk until every group has three seats.
- A timeout inherited from a retired place whose clock was ahead lasted minutes.

**Not shown.** With the check of epochs taken out of questions and answers, a survey found nothing in 130 s on three threads: maps spread
too quickly for it. That check rests on the argument in `map/seats.rs`, and the model of the rejoin rule does not yet cover moves.
The simulator allows one bad disk in the whole cluster while membership changes, which is stricter than the fault model's one for each place.
