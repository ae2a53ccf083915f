# Where a launch's record lives

## The problem

A launch's *home* keeps its record, its mailboxes and its outcome. The home used to be chosen by a hash of the batch and the id, so that a repeated
launch would meet its first record. That made every launch depend on a random depot. With 2 of 8 places declared lost, 38 of 200 launches that never
went near them had no result and no report.

What was wanted: once a launch is acknowledged, it depends only on the place where it starts and the places that it visits. A repeat must still make no
second agent, even if it names another first place. So the record has to be at the first place, and something else has to remember the id.

## The options

All of them keep the record at the first place, and a *claim* on the id at a *registrar* that follows from the id. They were compared by argument, and only
the last was built. They differ in what a failure between the two writes leaves behind, and not in what a hop costs.

| order of writes | commits before the answer | what is wrong with it |
|---|--:|---|
| The client claims the id, and then sends the launch to its home. | 2 | A client that dies in between leaves a claim with no launch. A repeat that names another place cannot run there, and cannot use the claimed place either. Claims would need a protocol for revoking them. |
| The home stores the launch, asks the registrar, and then starts it. | 3 | A repeat is told "taken" while the first launch still waits for its answer. If the registrar is lost just then, an acknowledged launch vanishes. |
| Claims are kept in the metadata group. | 2 | Every launch would wait for that group. |
| Claims are kept in a few groups of their own. | 2 | Those groups can lose their disks too, and would need their own recovery. It is the right next step for a cluster with regions. |
| **The registrar stores the claim and the launch, and hands the launch to the home.** | 2 | The arguments are written at two places. |

The last one needs no new protocol. The handoff already delivers something exactly once, and its verdict says whether to keep the claim. It also made
code unnecessary: a home no longer offers launches to other places, so the windows and backoffs for each first place are gone, and so is the way in which
`stuck` found out whether an offered launch had started.

## After a loss

The claim and the record are two traces of one launch, and the census rebuilds either from the other.

- If the registrar is lost, each home tells the stand-in of its launches.
- If the home is lost, each registrar names them, with the first 1,000 bytes of their arguments. The stand-in makes a blank record, and the census judges it
  like any other. A launch that had sent its home nothing has lost nothing, so it runs on. Letters that were still waiting for the lost home are sent to
  the stand-in, which saves the results of tours that ended while the place was down.
- If both are lost, there may be no trace. The cluster cannot tell "there was no such launch" from "its traces are gone". So `results` exits 1 for a
  batch that existed then, and the stand-in refuses unknown ids of that batch unless they name a lost first place.

That last rule is the real cost. After a loss, a batch that is still being launched has one id in N refused for each lost place, and those must go into a new
batch. We looked for a way to know that a batch had no launch at a lost place. Each one needed a quorum that is sure to overlap with the survivors, which only
the metadata group offers.

## Replicas that come back

Two replicas of a lost place can return, cut off from the rest, and acknowledge launches. They cannot tell that from "everyone else is down", so it cannot be
prevented without asking the metadata group for every launch. Instead, a node that learns of the loss reads the launches out of its replica before it deletes
it, and sends them to their registrars until they are confirmed. The same mechanism names launches from the one disk that often survives a loss.

## Names that must stay closed

A forgotten or cancelled batch's name is kept at every place, but a place that was added later did not have it. When that place took over from a retired
or lost one, a repeated launch ran again. Now a retiring place hands the names over, the census sends them to an added stand-in, and `place add` copies them
from the oldest place that answers. I first built only the first two, and an independent check broke that by losing every older place. A second check
interrupted `place add`, so the three oldest places now also send the names when they hear of a new one.

## The client

A launch now needs two places, and either may be down. With one queue for each registrar, a first place that was down would have stalled every queue. So each
place has a queue for each role, and the verdict says which place holds a launch up.

## Wrong guesses

- I expected a rebuilt list of outcomes to be read like the old one. It is in another order, so a reader whose cursor was from before the loss saw some launches
  twice. The fault harness and a review both found that. Cursors now carry the era of their home.
- A test of broken links failed after the change, because a result now goes to the first place, and so one launch needed a third detour. The old code failed
  that test on 2 of 12 other seeds, so I took the test for wrong and gave its last launches longer. Two reviews judged that looser, and they were right.
  The original deadline is back, and detours are found sooner: a node now tests a link at the first retry instead of the second, and waits 0.6 s for the
  answer instead of 1 s. The longest launch on the test's seed fell from 6.0 s to 3.6 s. Starting at the first retry alone was not enough to pass.
  The effect on a cluster that is starved of CPU has not been measured.

## What it costs the night

Each launch takes one more commit and one more offer, and its arguments are stored twice. The runs below also include every other fix that was made
with this one. They had 16 nodes and 600 places on 32 cores, and were timed alternately, in two sets of three. The host was busier in the second set.

| thousands of hops a second | before, first set | after | before, second set | after |
|---|---|---|---|---|
| 4 KiB | 115, 140, 141 | 135, 131, 130 | 112, 117, 135 | 119, 126, 125 |
| mix | 90, 94, 91 | 90, 90, 87 | 86, 78, 93 | 88, 88, 92 |
| 4 KiB, a message at each stop | 49, 50, 46 | 48, 47, 47 | 42, 43, 45 | 47, 47, 44 |

On a quiet host a 4 KiB hop costs 150 to 156 µs of CPU where it cost 145, so the night is about 7% slower there. A profile showed no single cause. The
night's launches start at depots chosen by Zipf's law, and having their mailboxes there made no difference that these runs can show.
