# Moving a replica by copying it first

**Problem.** A move stopped the old replica, and then sent it to the new node ([26](26-seats.md)). For the whole transfer the place had two replicas in
service, and one more failure stalled it. I loaded a place with 300 MB, removed one of its nodes, and killed its leader 0.8 s later. A write was still
waiting 15 s after that, in both of two runs.

Any design must cope with our fault model: a disk may come back empty or old, and so with an old idea of who its peers are.

## Options

Only the last was built, so the others have no figures.

| option | why not |
|---|---|
| Raft's configuration entries in the log. | A replica must ask all its peers before it can trust its log, so it cannot learn from the log who they are. The map would have to name them anyway, and the two could disagree. Every checkpoint and snapshot would need a configuration too. |
| A learner, and then the old switch of the slot. | It makes the gap short, but does not close it. After the switch the newcomer needs answers from both other replicas, so a failure at that moment stalls the place. With many small places, most of a move is that moment. |
| Single steps through the map: three voters, four, three. | A dead node cannot be replaced that way, because a majority of four needs the newcomer, which cannot recover without the dead node's answer. Going through two voters fails too: if the leaving node has the only copy of an entry, nobody can elect it to pass that on. |
| **A learner and a joint configuration, named by the map.** | Chosen. |

## The design

`crates/map/src/configuration.rs` has the protocol. The quorums are Raft's, and raft-rs computes them. What differs is how a replica learns its configuration.

Raft's argument needs one fact about a configuration entry: once it is committed, a quorum will never again help a leader that lacks it. We get the same fact
from two rules. Replicas ignore messages from other epochs, and the leader commits an empty entry, the *barrier*, in each stage. Every replica that acknowledged
the barrier has stored that stage's map, because the node's log is written in order. And it cannot be rolled back into the previous epoch, because its recovery needs an
answer in that epoch from the leader, which has left it. The coordinator goes on only when a leader reports the barrier, and that report never becomes false.

Because the map stays the authority, recovery, forced removal and the founding of a new metadata group needed no new rule. A snapshot carries no configuration.

The separate transfer of a moving replica is gone, with its packets, jobs and state. So is the comparison of logs of [66](66-removing-a-silent-node.md), because a
barrier that the other two replicas commit shows the same thing. That comparison also had a hole, which I found by reasoning and did not reproduce. One replica could report, be rolled back,
and go on committing with the old node in the old epoch, before the other had heard of the move. Only the age limit on reports made that unlikely.

Presuming a node dead stays. It is for a group that is stalled, which can commit no barrier, and there somebody has to vouch for the disks.

## Wrong guesses

- **"The newcomer need not campaign until the move is over."** That would have made recovery simpler. But if the leader dies when only the newcomer has its last entry, the
  newcomer votes for nobody else, and the joint configuration has no quorum.
- **"A learner promises nothing, so a restarted voter need not ask it."** The voter may have been rolled back from the joint stage, in which it voted for that node. It could
  then vote again in the same term. So it asks, and the learner's silence shows that the epoch is over.
- **"Then the learner answers like anyone else."** It may be ahead of all three voters after a power cut, and it cannot lead, so none of them would ever recover. It reports an empty log.
- **"A follower can keep its leader across epochs if that node is still a voter."** The node may have left and come back empty, in maps that the follower skipped. An existing
  scenario caught this once I had adapted it to the new stages.

## The model

The model of recovery now has a fourth node, and runs the map's real `Configuration`. Its coordinator begins and cancels moves at any time. It has one new property: whenever
all the voters have recovered, the group can go on without any one of them. With no moves it has the same 255,516 states as before.

My first version began from an empty group, and had 663,800 states with one term and one epoch. So a run with moves now begins with a leader, and sends whole logs. All these runs have
`--delayed 0 --crashes 0 --rollbacks`, and none has a violation.

| `waypoint-model recovery` | states |
|---|---:|
| `--epochs 3 --campaigns 1` (a whole move, with an election and a bad disk) | 85,372,091 |
| `--epochs 4 --campaigns 0 --setbacks` (cancelled moves, and the first, simpler model of forced removal) | 60,106,246 |
| `--epochs 3 --campaigns 0 --bad-disks 2` | 3,452,268 |

Those bounds are small, so I added random walks. 200,000 walks with nine epochs, six terms, four crashes, four bad disks and a delayed message found nothing. Walks find six of the seven new
flaws within about two seconds each. They did not find the second wrong guess above in 400,000 walks, so a test spells that history out. That shows how much the walks can miss.

### Growth, dead nodes and forced removal

A review noted that the model left out the parts of the protocol that skip a barrier or an answer. They are in it now:

- **Growth** from one replica to two and from two to three (`--replicas`).
- **A node that is presumed dead** (`--deaths`). It keeps running, because the operator may be wrong. Any recovering replica may stop waiting for it, and a pair may replace it without barriers.
- **One forced removal** (`--removal`), at any stage of a move. Each peer hears of it separately, and drops the node from its recovery. The slot is refilled without barriers, and other moves may follow.

All these runs have `--delayed 0` and two terms, and none has a violation. Unless a row says otherwise, it has no crash and one bad disk, and a dead or removed node uses that up.

| `waypoint-model recovery` | what it covers | states |
|---|---|---:|
| `--replicas 1 --epochs 6 --campaigns 0 --rollbacks` | growth from one to three | 113,567 |
| `--replicas 1 --epochs 4 --campaigns 1 --rollbacks --setbacks --deaths` | growth to two, finished or cancelled, with an election | 365,908 |
| `--replicas 2 --epochs 3 --campaigns 1 --rollbacks` | a pair grows or moves, with an election | 1,515,791 |
| `--replicas 2 --epochs 1 --deaths --bad-disks 2 --rollbacks` | a pair replaces its dead node, before or after a bad disk | 786,287 |
| `--deaths --crashes 1` | a restarted replica stops waiting for the dead | 309,843 |
| `--deaths --epochs 3 --campaigns 0` | a newcomer does so during a whole move | 277,779 |
| `--removal --crashes 1` | a restarted replica drops a removed peer | 415,562 |
| `--removal --epochs 2 --campaigns 0` | a removal during the first two stages of a move | 1,853,427 |
| `--removal --replicas 2 --epochs 1 --campaigns 1 --bad-disks 2 --rollbacks` | a pair's slot is refilled, before or after a bad disk | 2,357,098 |
| `--removal-first --epochs 4 --campaigns 1` | a refill and then a whole move, with an election | 1,943,648 |
| `--removal-first --epochs 4 --campaigns 0 --bad-disks 2` | the same, with an emptied disk instead | 514,339 |

Larger bounds did not finish in a few minutes and 5 GB. One was a crash together with a dead node during a move, so only walks cover that. I took 50,000 walks from each of the three
sizes of group, with all the options and the bounds above, and they found nothing.

There are six new flaws. A search finds four at once: a pair that replaces a node which is merely silent (the fault of [98](98-replacing-a-node-that-stays-down.md)), a lone replica's node that goes back to its first map,
and a bad disk beside a dead node or beside a removed one. The other two need long histories, which tests spell out:

- **News of a removal must not come before the map.** A rolled-back replica could otherwise drop one old peer, and form a quorum with another that was replaced while it was cut off. The node already had this rule.
- **A pair's replaced node stays dangerous after the newcomer has recovered.** B is removed from the pair of A and B, by force or as dead, and never hears of it. C takes its slot, and recovers. A is then rolled back to the
  time of the pair, and B runs again. They answer each other and elect a leader, which lacks what A and C committed. In a group of three, A would also need an answer from the third replica, which has left that epoch.
  The simulator reproduced this. A now writes the map that replaces B to its `cluster.json`, as a lone replica's node does, and so never starts from the pair's map again. The model does not have that rule,
  and counts B as the bad disk until it has the new map.

**What is still not covered.** The model has one group, and not the real coordinator's choice of moves or the founding of a new metadata group. It has no second removal, no removal of a node that has already left the group, no removal
that is given to a node with an old map, and no second try at a refill. It does not have the rule that an emptied replica goes on waiting for the dead, which matters only with two bad disks. And it does not check that a group
can go on while a dead node stays silent, although it checks that for a removed one.

## What the simulator found

Its check that an applied entry is on a majority of disks used to be weaker for a group that had moved. It now counts only the slots that the applying node knows.
A new scenario kills each of four nodes at each of 23 moments of a move. These faults came from other seeds and scenarios, and none was in the protocol itself:

- A node over its memory budget asked a replica again and again to drop entries that a snapshot still needed, and so spun. Every move now sends a snapshot, which exposed it.
- A node ran its replicas once under its stored map before it adopted the newer map in its directory. A rolled-back founder then elected itself.
- An emptied replica stopped waiting for a dead peer because "nobody has anything", although that peer had reported entries before it died.
- A node could exit in the same edit that drained it. If the metadata group was lost at that moment, the others waited for that node to found a new one.

## Figures

Real processes on one very busy machine, alternating with 74ffb90, which also lacks other changes to the node. The second part has 5 nodes and 200 small places, under a night at
2,000 hops/s. No night had a violation.

| | before | after |
|---|---|---|
| a write, when the leader of the 300 MB place is killed during a move | no answer in 15 s, twice | 0.4 and 0.7 s |
| `node add` | 1.5, 1.5, 1.6 s | 3.6, 2.5, 1.9 s |
| `node remove`, of a node that is up | 2.0, 2.3, 2.0 s | 3.6, 2.9, 2.6 s |
| `node remove`, of one just killed | 2.6, 2.8, 3.0 s | 4.7, 3.1, 3.0 s |
| the night's longest hop | 130, 107, 145 ms | 575, 128, 121 ms |

Small moves are slower, because each takes four edits of the map instead of two. I doubled the number that run at once, to 64.

## A handover that a new metadata group had never heard of

Seed 5000344 of `--member-changes` got stuck. The metadata group committed the start of a place's handover, and the place froze. Two of the group's nodes were then removed by force before any other node had that map.
The new group was founded from the map before it, so its coordinator kept telling the place to close, and a frozen place only answers that it is busy. Nothing in today's moves caused this, as far as we can see.

A frozen place now answers with its successor, and the coordinator writes the handover into the map again. That waits while a loss is being recovered from, and is not done if the successor has been lost.

A review found, by reading, that this is incomplete. None of the following has been reproduced, and each needs a handover that was forgotten in the same way.

- **Records can be lost.** `Leader::freeze` does not compare the command's successor with the one that it stored. A delayed command from the old coordinator can send the records to one place while the new map names another.
- Loss recovery can overlap the forgotten handover, and the two can wait for each other. So can a second place's handover.
- If the edit that began the retirement was forgotten too, the place stays frozen.
- Declaring the successor lost does not give up the retiring place with it.
