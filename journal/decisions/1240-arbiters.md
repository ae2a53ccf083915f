# 1240. Arbiters end an exclusion whose ally is dead

## The problem

A and B have excluded X. B dies and X returns, and the place waits for B ([K2c](../bugs/K2c-a-death-during-an-exclusion.md), [SS23](../bugs/SS23-two-replicas-were-up-and-nothing-served.md)).
If A went on with X and its disk then went back, it would recover from B alone. Nothing on the three machines can prevent that, so a fourth must. `crates/node/src/arbiter.rs` has the protocol that was built.

## Options

Only the last of each kind was built.

| question | options |
|---|---|
| Who is asked? | The metadata group: it often shares the stall. Nodes that follow from the map: two maps disagree. **Those that the pledge names.** A chooses among its living neighbours, and B stores the choice with its word, so an old disk learns from B whom to ask. |
| What do they store? | That a pledge has ended: an emptied arbiter would have forgotten, and such notes need deleting. The highest term that has ended: the same, and it costs an election. **A warrant: the id of their disk, and a count of revocations.** Issuing one writes nothing, and none stands on an emptied disk. |
| How many? | One: its death would stop every reboot beside a dead node. Two of three: a cluster of five has only two. **Two, of which a reboot needs either, and a revocation both.** That keeps most of what already worked. |
| What if they all die? | A waits after its next reboot: that breaks the promise that the two may reboot freely. **After the same two seconds, the exclusion is made again without them.** |
| What if none was alive? | Leave it: that was built first, and four nodes then stalled as soon as two outages overlapped. End the exclusion and make it again: a power cut in between would stall the place. **B amends its word,** with no moment in which it gives none. |
| What if an arbiter's disk goes back unnoticed? | Count it as good: it is not one of the place's three. **A keeps its revocations too, and the two exchange them whenever they meet.** |

## What went wrong on the way

- The first renewal ended the exclusion as any release does. After a power cut with a late arbiter, A would then stop vouching before B had recovered, and B would wait for X. That was found by reading. A replica now ignores a request to renew until it has recovered.
- One seed lost 53% of a node's packets, and its exclusion came too late for the simulator's check. The check is as it was. A replica now asks an ally that has agreed every 150 ms at first, where it doubled the pause each time.
- Another seed lost a third of a node's packets, and the leader's heartbeats backed off while that node had yet to reach its ally's pledge. It now asks for the entries every 150 ms.
- A walk of the model broke "two replicas can restart without the third". One of them had an old disk, with the same pact under other warrants, so its ally rightly stopped vouching. The property now leaves out that state, and only while the disk is bad.
- With the stall gone, the place still took one to two seconds to serve. X waited 675 ms for B to connect, and dropped A's pre-votes meanwhile, so that A backed off.

## What it gains

In the simulator, a random node was killed every 4 s and was back after 5 to 5.8 s, with 12 idle places. A sample counts if two of a group's nodes had been up for half a second, and the last kill was a second ago.
These are the shares of such samples without a leader, in four runs of three minutes each.

| nodes | format 15, without arbiters | format 16 |
|---|---|---|
| 4 | 19% to 22% | 0.3% to 0.6% |
| 5 | 10% to 19% | 0 to 0.3% |
| 7 | 6% to 10% | under 0.2% |

On real processes, SS23's script is served after 0.6 s. The night is `--nodes 5 --seconds 60 --rate 1000 --state 4KiB --crash-every 4 --seed 1`, with a debug build at the lowest priority on an overloaded machine, so these figures show little.

| pair | without: hops/s, longest stall | with |
|---|---|---|
| the first version | 424, 19 s | 613, 20 s |
| the same again | 563, 22 s | 634, 15 s |
| with the quicker return | 757, 13 s | 902, 4 s |

A pair in between, at a load average of over 300, did not finish in 200 s with either binary.

## What it costs

- A commit sends and stores nothing more. An exclusion costs each survivor two small questions for each group, and a revocation one sync at each arbiter.
- A reboot beside an excluded node takes two more round trips, and needs one arbiter. If they all die within two seconds of the reboot, the place waits for one, or for the excluded node. So does it if their disks are all lost then.
- While a lapsed exclusion is made again, which takes a few round trips and syncs, a reboot would wait too.
- A and an arbiter that are both put back to images, without meeting in between, can serve the past with a B that has been away since. They share a place, so that is two bad disks, but the place that loses data has only one of them.
- A cluster or region of three nodes gains nothing.

## What remains before it can be released

- **The whole suite of seeds has not run on this code.** The first 40 of each line (3,225) passed on the first version. The 525 with overlapping commands have run on this one, and fail only through known issues: K2c in 2 where it was 8, K2 in 72 for 71, and K6d in 3 for 2. The list of expected failures must be written again.
- **`a_node_that_was_left_out_rejoins_although_its_history_has_added_a_node` now fails in another way than it expects:** "n0 refuses the true map of n1". It seems that n1 takes the abandoned map before the metadata group has committed its milestone, because the place now elects sooner. That has not been confirmed, and it may be a bug that the old timing hid.
- The tests of real nodes have not run, except `arbiters:…` and SS23. Nor have the rolls from 0.3 and 0.4, the harness or the planted bugs.
- No independent tester has tried it.

Three long walks of the model, with and without moves, a removal and bookmarks, found nothing in 21 minutes each. They were cut off, so their number of states is not known.
A walk with `--snapshots` breaks "the group can always recover", and does so with no arbiters too. In the history that was read, a peer keeps the answer that a machine gave before it was restored with its memory.
