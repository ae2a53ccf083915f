# 1261. Judges for searches, zones and registries, and stricter old ones

Labels, `list`, `history`, zones and registries had tests of their own, but no history of real processes was held against them. The stricter rules of the parked commit 25e7828c had not landed either.
An independent tester (a model) wrote the first, and took the second by hand.

## What is judged now

| checks | profiles | what is left out |
|---|---|---|
| 191 to 193: `list`, labels, `history` | `finding`, `finding-losses` | `--since`, `--limit`, held launches, children's visits, and restores |
| 194: zones | `zones` | The warnings of P317 |
| 195: offline places | `offline-region`, `offline-depot` | A cancelled agent that is at the offline place |
| 196: registries at the beginning | every one but `upgrade` | Panels of more than three nodes |
| 197: 10 s for a hop after a healing | all | The parked commit had it only for profiles that starve no node. Other waits keep 35 s. |
| 30: one loss excuses only a command that names a place which is going | all | |
| 1, 9, 14, 17, 25, 28, 29: causes of endings, and the places of reports | all | The parked rules that need its new loads, and its bound on a full disk's refusals |

The first judge of 196 took each registry for a panel, and failed a sound cluster. A panel is several registries on the same nodes.

## The runs

All were at the lowest priority, on 32 cores with a load of 130 to 500.

| profiles | passed | failed |
|---|---|---|
| CI's five, under every stricter rule | two rounds of three | All five in a round at a load of 500, each on limits of time that are not new. `churn` also broke 197 there. |
| The same, singly, under some or all of them | `losses` 3, `churn`, `requests` | `power` at a load of 380, and `calm` three times: on time, on a `forget` that a node did not answer, and by running out of time while it was falsified |
| `retirements`, `backups` | one each | |
| `finding` | 6 of 6 | |
| `finding-losses` | 6 of 7 | A batch was still moving after 75 s, at a load of 370. |
| `zones` | 4 of 5 | The operator's commands did not return, at a load of 490. |
| `offline-region` | 1 of 3 | One like that, and the first lead below. |
| `offline-depot` | 3 of 4 | The second lead. |

No run had a wrong answer or lost data, so far as it got. In the 19 passing histories that were measured, the longest hop after a healing took 5.4 s, and most took under 1 s.
Every falsehood was caught: 193 with the load of searches, and 180 without. Those of 194 and 195 are made-up records, so the judges were also tried on clusters that must fail.
With two zones, and without registries, each did, though at a load that could have failed the limit of 45 s by itself.

No profile joined CI, and `calm` keeps its load. With the searches it passed three times, but not five in a row.

## Leads, to repeat on a quiet machine

- **Commands are slow while clients can still reach a region that is cut off.** In `offline-region`, seed 3, each took 6 to 20 s, and named the silent groups of a node inside it. So seven did not end in 45 s, though all were right. With the region dead, each took at most 2 s.
- **A failover from a paused leader took 42 s,** in `offline-depot`, seed 4. The follower, whose `failure_timeout` was 2.5 s, logged that its peer was silent after 6 s, and unreachable only after 42 s. A node that is short of CPU lengthens its timeouts, which may be all. A shorter run of that seed passed.
