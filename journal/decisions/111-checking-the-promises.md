# Checking the promises

After the round of fixes, an independent check held Waypoint against a list of the promises that the requirements and the documents made before that round.
The check is kept outside this repository.

## How the check works

Each run starts up to 52 node processes in a network namespace of its own, loads them, and breaks them for up to 75 s. The load has agents that take numbered tickets, launches that are
repeated, raced and cancelled, HTTP transactions, tables and tokens. The faults are kills, pauses, cut links, hung, empty and old disks, wrong clocks, and changes of nodes and places.
Every request is recorded with its answer. At the end all nodes are killed and restarted, and everything is read back. A judge then holds that history against 38 promises. The list has 57 more,
which are left to the project's tests and were not checked here. As a control, one history was falsified in 41 ways, and the judge caught them all.

The check was extended for the new mechanisms. It now has pauses of 5 to 15 s beside dead and restarting nodes; restarts, moves and bad disks during an exclusion; disks from an earlier exclusion;
deaths soon after a return; `declare-lost` with two or three replicas away; and launchers that are suspended or killed. It no longer excuses a missing launch or a failed `results` after a single loss.
It does not fill disks, drop unsynced writes, exhaust a node's memory or use the Python client.

## Totals

| commit | what ran | runs | faults and changes | HTTP requests | commands | launches | hops |
|---|---|--:|--:|--:|--:|--:|--:|
| 1468e66 | The whole check, as it was saved | 27 | 1,032 | 73,119 | 7,722 | 60,880 | 1,152,284 |
| 1468e66 | The extension | 23 | 587 | 79,427 | 6,507 | 19,295 | 328,499 |
| 9776e10 | The extension, and 15 of the 27 saved profiles | 24 | 942 | 86,899 | 7,917 | 40,216 | 734,255 |
| 16614a1 | Losses, leases, moves and the first node | 7 | 252 | 22,775 | 2,005 | 5,829 | 92,359 |
| 3dd989e | The first node | 2 | 20 | 3,859 | 340 | 1,172 | 20,483 |
| | In all, before the last fixes | 83 | 2,833 | 266,079 | 24,491 | 127,392 | 2,327,880 |
| 7a20df7 | Every profile, after the last fixes, checked independently | 36 | 1,691 | 133,985 | 13,875 | 104,645 | |

The runs had 12 cores of a shared machine with 32, whose load average was between 50 and 270.

## Broken promises

1. **A cluster's first machine, restored whole from before the cluster grew, confirms writes that are then lost.** All four runs showed it. At 1468e66 even commands that knew of three nodes believed it.
   [R4b](../bugs/R4b-whole-first-machine-restored.md) fixed that part. At 3dd989e, HTTP clients that send no `Waypoint-Nodes` header still lost confirmed writes, read old rows, and could use a revoked token. **That is open.**
2. **A death during or just after an exclusion stops places that have two sound replicas,** until the dead node returns. One node was paused for 3.5 s and another died as it woke, or one died 1 s after a cut was mended.
   The binary from before the round passes both, so K2's fix caused this. **It is open,** as [K2c](../bugs/K2c-a-death-during-an-exclusion.md). A death 2 s after a peer's restart also stalled once. The old binary stalls in that way too, which we saw with a gap of 0.5 s.
3. **A death as a neighbour's pause of 7 s began stopped their places,** in both runs on an almost idle cluster, and in neither of two under load. R14's fix caused it, and [R14b](../bugs/R14b-a-pause-is-no-restore.md) fixed it. The profile that had failed passed at 9776e10.

The stalls were not the machine's load: other places served meanwhile or the cluster was almost idle, and each stall ended as soon as the dead node was started. No other run lost data or gave a wrong answer.

At 7a20df7, 33 of the 36 runs passed. One showed R4b, and two showed K2c. In seven more runs, 28 deaths that came 3 to 5 s after a return were all tolerated.

## Faults of the check

- In two runs the judge objected to gaps in the output of a `PlaceLost` outcome. Those lines were lost with the place, the outcome said so, and the promise is only of order and no repeats.
  The judge now requires exactly that of such outcomes, and is unchanged for all others. So it also allows gaps in such an outcome that lost no output.
- The stricter rule for a single loss objected when `waypoint run` exited 1 for its own lost launch, which is right.
- The judge crashed on a write that the restored first node had answered with another write's answers. It no longer crashes, but may skip such a write.

## What the fixes cost the night

8d0f41d and 7a20df7 ran alternately, three times each, on one machine of 32 cores: `waypoint night --agents 100000 --places 600 --nodes 16 --state mix --crash-every 30 --seed 1`.
No run had a violation. The runs differ more among themselves than the two commits do.

| | hops a second, in thousands | CPU time, in seconds |
|---|---|---|
| 8d0f41d | 79, 97, 83 | 1,015, 891, 1,018 |
| 7a20df7 | 91, 89, 69 | 957, 952, 1,278 |

Three nights of 500,000 agents at 7a20df7, with the same places, nodes, mix and crashes, took 208 to 232 s. None had a violation or needed an operator.

Later fixes did slow a long night. Each pair below ran alternately, three times each, with `--agents 500000` and otherwise the same command. No run had a violation or needed an operator.

| | seconds | longest stall after a crash, in seconds | largest node, in MiB |
|---|---|---|---|
| 8d0f41d | 229, 213, 193 | 0.4 to 0.5 | 627 to 651 |
| 38d381c5 | 307, 272, 270 | 1.4 to 2.4 | 789 to 888 |
| 7a20df7 | 214, 228, 214 | 0.4 to 0.9 | 653 to 686 |
| a428b724 | 278, 277, 290 | 1.7 to 2.3 | 831 to 932 |

So that night takes about 1.3 times as long. It begins as fast as before, and falls from about 80,000 hops a second to between 25,000 and 60,000 once a node's log has passed 900 MB.
The log reached 1,500 MB, against 860 MB at 7a20df7, and its size follows that of the checkpoints. The cause is [P2b](../bugs/P2b-arguments-after-two-losses.md): a home keeps the arguments of every launch until its batch is forgotten.
At 2b0ac2d the night took 275, 270 and 275 s. Run alternately with it, a build that dropped those arguments took 224, 220 and 213 s. No run had a violation.
`--batch-size` forgets each part of a night once it is collected, and should avoid this.

The night of 2,000,000 agents was not repeated. Two nights gave each node as many launches as that one does: 375,000 agents of 2 KiB over 112 places on three nodes, with a crash every two minutes and the data in memory.
One had `--skew 1.5`, to make its busiest place about as large too. Neither had a violation or needed an operator, and the largest node took 2.2 GiB.

## The other 57 promises, and the runbooks

A third independent check ran 60b9574 on about 8 cores of a machine whose load average was between 60 and 230.
The check gained 47 cases for the other promises and for the runbooks. In those, each node has its own host name and user, and only the files that
[operations.md](../../docs/guides/operations.md) lists. Each runbook is followed beside owners' tokens, rows, old outcomes, waiting agents, a stream of launches and a Python client's writes.
All of that is then read back, before and after a kill of every node.

| what ran | runs | passed | faults and changes | HTTP requests | commands | launches |
|---|--:|--:|--:|--:|--:|--:|
| Every profile, with new seeds | 36 | 33 | 1,318 | 113,648 | 11,146 | 75,367 |
| The new cases, in their last whole run | 47 | 43 | 445 | 4,450 | 2,463 | over 6,273 |
| The project's cases for releases, chains, power cuts, clocks, doubt and a very large place | 8 | 8 | | | | |

Two profiles showed R4b and K2c again. The third waited for launches on a node whose `agent_memory` was 64 MiB, while the load had left about 145 MB of failed agents' states
unforgotten. That is as documented. The stall was staged again, and ended once those batches were forgotten. Apart from R4b, no run lost data or gave a wrong answer.

The four cases that failed each found a new bug at that commit:

1. **Agents can fill small disks completely, and `cancel` can make it worse.** Sleeping agents of 500 KB filled three disks of 160 MB to Waypoint's own limit. In one of two runs a restart and a `cancel` then
   left no place serving, for the two minutes that we waited. With a smaller script, one disk filled with no fault in one of five runs.
2. **A write to a place that has reached the limit of its disks got no `busy`.** It waited for its whole timeout and got `unavailable`, and nothing said that the place was full.
3. **Changing the operator's token failed owners' running work.** A `launch` and a write of the Python client were refused as `forbidden`, because seals are made with that token.
4. **The previous release's `cluster.json` was called damaged,** with the advice to copy it again.

These were not checked: the full scale of 2,000,000 agents and 1,000 machines; the systemd unit under systemd; peers of different protocols; and the figures under "Sizing".
Agreement with CPython was checked for only one more program, and the console only for markup in an agent's error. Nothing asserted that images were elided or entries deduplicated.

## The check repeated at ac88eddb

A fourth independent check repeated both parts after the next fixes had been merged. They had 12 cores of a machine whose load average was about 50 to 130.

| what ran | runs | passed | faults and changes | HTTP requests | commands | launches |
|---|--:|--:|--:|--:|--:|--:|
| Every profile, with new seeds | 36 | 33 | 1,449 | 112,378 | 11,137 | 72,754 |
| The cases for the other promises and the runbooks | 47 | 46 | 404 | 4,465 | 2,542 | over 5,975 |
| The same eight of the project's cases | 8 | 7 | | | | |

The judge again caught all 41 falsified histories. Of the four bugs above, the second and the fourth were fixed. The first did not show in its case or in seven runs of its script, but
[D3d](../bugs/D3d-a-cancel-fills-the-disks.md) is still open. None of the five failures was a timeout that the load explains.

1. **A first machine that was restored from a copy of its files still lost confirmed writes,** and changed an outcome, although R4b's fix was meant to notice such a restore. A copy of the watermark
   passed for the original if it was made within 250 ms of a write, and its directory was later renamed into place. A script showed this in three of three runs, and not when it waited 1 s before copying.
2. **Changing the operator's token still failed an owner's `launch`, and a write of the Python client.** The documents admitted it, but the known issues did not.
3. **Two profiles showed K2c.** In one, a node died at the end of another's pause. In the other, packets to a node were dropped for 3.5 s, and another node died a full 2 s after that had ended. Both stalls lasted until the dead node returned.
4. **The case `disks:failed-sync-then-reboot` failed once in its own set-up,** when `fallocate` found less room than the case had just measured. It held in 24 more runs. Its pool is now filled in another way, which was not checked here.

The first two were then fixed, the second for `launch` and later for writes ([C20](../bugs/C20-a-new-operators-token.md)). Both scripts pass on a build with those fixes.
In three more runs of the first node's profile on that build, nothing was lost and no answer was wrong. The restored node halted until its peers reached it, as R4b's fix intends.
The judge still counts that halt against promise 32, and we did not change it.

The rolling upgrade used one binary on both sides. What the last section lists as not checked was not checked this time either.

## The check repeated at 38d381c5

Both parts ran once more on the commit that was released, with the seeds 405666 to 405701.

| what ran | runs | passed | faults and changes | HTTP requests | commands | launches |
|---|--:|--:|--:|--:|--:|--:|
| Every profile | 36 | 32 | 1,575 | 126,737 | 12,143 | 84,566 |
| The cases for the other promises and the runbooks | 47 | 46 | 407 | 4,465 | 2,457 | over 5,865 |

- Two profiles showed K2c. In one of them, the death came 1 s after a cut had ended.
- The first node's profile failed because the judge counted the halt that R4b's fix intends.
- In the profile of large agents, two batches had not ended 75 s after the last fault. Their launches waited for memory until old batches were forgotten.
- The case that failed showed C20b.
- The case for steps that hang is counted as passed, but checked nothing, for lack of a debug binary.

## The check with new seeds, and beside the next fixes

A fifth independent check had 12 cores of a machine whose load average was about 90 to 190. The check gained five profiles: clusters of one and of two nodes, large moves, and losses
beside wrong clocks or retirements. It also gained 28 cases. They cover peers and data of another release, the figures under "Sizing", kills during a first start, damaged watermarks, reinstalled machines,
slow readers, commands that race, and heavy but honest programs.

| commit | what ran | runs | passed | faults and changes | HTTP requests | launches |
|---|---|--:|--:|--:|--:|--:|
| 38d381c5 | The check as it was saved | 27 | 25 | 1,101 | 79,694 | 61,153 |
| 38d381c5 | The extended profiles | 42 | 38 | 1,887 | 166,758 | 90,230 |
| 38d381c5 | The cases | 71 | 68 | | | |
| be590d22 | Profiles of losses and moves | 12 | 10 | 746 | 52,363 | 12,675 |
| 332971e9 | The extended profiles | 41 | 40 | 1,513 | 122,396 | 57,519 |
| 332971e9 | The cases | 75 | 71 | | | |
| d3a9ae12 | The check as it was saved | 27 | 25 | 1,076 | 78,702 | 72,318 |
| d3a9ae12 | Some of the cases | 18 | 18 | | | |
| bccf9dd5 | Profiles of losses and of the first node | 6 | 4 | 304 | 29,979 | 6,833 |

No run lost confirmed data or gave an agent a wrong answer. No failure was a timeout that the load explains. These promises were broken:

1. **One loss counted as two, if the lost place was the stand-in of two that had been lost together long before.** `results` then exited 1 for batches that had been made since, although it printed
   every outcome, and new ids were refused. A script showed it at 38d381c5 and at bccf9dd5.
2. **K2c,** in three runs. In one, the death came 2 s after a cut had been mended, and the node that had been cut off was not yet back in all its peers' logs.
3. **A cluster of one halted after its directory had been copied, and commands waited for ever without saying why.** That had worked at 8d0f41d. Since [R4c](../bugs/R4c-a-moved-cluster-of-one.md), a copy serves at another path.
   At the same path it still halts, and the commands say so.
4. **After two losses, `results` gave up on a paused launcher, and said that every other launch had its outcome.** That is fixed. But if the launcher was killed, `results` now advises repeating it,
   which cannot succeed while one of its ids is refused. One run at bccf9dd5 did so until it was stopped.
5. **C20b,** whose case passes at d3a9ae12.

The other failures were the check's own:

- The saved judge fails the first node's profile for the halt that R4b's fix intends. The extended one now allows that halt only on that node, and only while it is cut off. It caught three falsified halts.
- The saved judge objects to gaps in the output of `PlaceLost` outcomes, as before. The extended one passes the same two histories.
- Twice `waypoint run` exited 1 while a place on its agents' routes was being lost. The record had cut off the start of the report, so we infer that the loss was the cause. It now notes whether a loss was reported.
- One case objected to batches that `run` had said it was leaving, one to an owner's own batch with an odd name, and one to a revocation that the first repeat had not yet confirmed.

Nodes with 500 MB of rows ran in 591 to 926 MiB, with peaks of up to 1,045, and started in 705 to 781. Peers of protocols 6 and 7 were turned away, and data of formats 7 and 8 was refused and left alone.
The systemd unit and the full scale were not checked, nor nodes whose limit on open files is lowered while they run.

## The check repeated at bfe1c457

The independent check ran both parts once more after the last fixes, with the seeds 276462 to 276502. They had 24 cores of a machine whose load average was about 40 to 150.

| what ran | runs | passed | faults and changes | HTTP requests | commands | launches |
|---|--:|--:|--:|--:|--:|--:|
| Every profile | 41 | 40 | 1,738 | 146,214 | 13,647 | 84,276 |
| The cases for the other promises and the runbooks | 75 | 74 | 1,142 | 13,590 | 4,823 | over 7,503 |

No run lost confirmed data or gave a wrong answer. The judge caught all 41 falsified histories.

- One profile showed K2c. A node died at the end of another's pause of 3.5 s, and a batch waited until the dead node was started.
- One case cleared a dead launcher's lease with an empty `launch`, as the documents of 38d381c5 allowed. Since [K3d](../bugs/K3d-another-launcher-hid-a-paused-one.md), only a repeat does that.
  The case held when it was changed to require that the empty `launch` clears nothing, and that a repeat does.
- In two profiles, agents waited for over 10 s with no fault, 18 times in all. Each wait was within the judge's limit of 35 s. We did not find their cause.

That check also covered the last changes to tests.

- The test of the pool, the polling in `tests/cases/clients.py`, and the tests of leases are as strict as before, or stricter.
- `dataclasses/replaced_defaults.py` has CPython's output, and so is stricter than the refusal that it replaces. The refusal that remains, for a wrapper of `__init__`, has no test.
- The simulator is less strict than at 38d381c5 in three ways. It expects no failover of a group whose exclusion has the hung node as its ally (K2c). It does not time doubt while a group waits for a node
  that is dead for good (K2 and K2c), and if that is the metadata group, this holds for every place. It mends a link that has held the metadata group in its joint stage for 20 s (K6e).
  Each of those bugs has a test that is expected to fail. The first two excuses look at a group's state and not at how it came about, so they would also hide a wider form of those bugs.

That reading found one wrong answer, which is open. A change to the dict `__init__.__kwdefaults__` of a dataclass is silently ignored, although assigning a whole dict works. 38d381c5 ignores it too, and 8d0f41d raised `TypeError`.

## The checks at 2b0ac2df and 12007b8f

Two independent checks ran these, with new seeds. The first ran before the last fixes and beside them, and the second after them. Later commits change only documents and the list of seeds that are expected to fail.

| commit | what ran | runs | passed | faults and changes | launches |
|---|---|--:|--:|--:|--:|
| 2b0ac2df | Every profile of the extended check, ten of them new | 51 | 50 | 2,236 | 91,462 |
| 2b0ac2df | The cases for the other promises and the runbooks | 75 | 75 | 1,071 | over 7,622 |
| 12007b8f | The saved check, unchanged | 27 | 27 | 867 | 54,281 |
| 12007b8f | A choice of the extended check's profiles | 20 | 20 | 822 | 32,913 |
| 12007b8f | A choice of the cases | 8 | 8 | 90 | not counted |

No run lost confirmed data or gave a wrong answer. The one failure was K2c. The judge caught all 41 falsified histories both times. The load average reached 287 during the second check.
So promises 1 to 38 were all checked after the last fixes, but the others only by a sample.

The first check also found these:

- Twelve of the 18 unexplained waits were a bug, K7e: on one node, a sleep ended late by the whole time for which the node had been down. It is fixed.
  The other six were very likely a lack of CPU. Their seed waited 2.6 s on ten cores, and 12.5 s when two runs shared two.
- We had blamed the judge for the saved check's failures in `known-first-node` and `losses`. The system could fairly pass both, and now does. The bugs were R4e, an alarm that came before any peer could call,
  and P1e, a hole in an outcome's output that nothing marked.

The excuses in the simulator, which the section above describes, have been [taken out](114-how-the-fault-tests-differ.md).

## The checks at 4e7c8ef3 and aca0296d

Two more independent checks ran these, with new seeds. The first wrote a new extension of the saved check, which adds power cuts, full and failing disks, the Python client, and profiles that stage four known issues.

| commit | what ran | runs | with no violation | faults and changes | launches |
|---|---|--:|--:|--:|--:|
| 4e7c8ef3 | The saved check, unchanged | 27 | 27 | 1,459 | 88,162 |
| 4e7c8ef3 | The extension | 101 | 83 | 6,831 | 181,969 |
| aca0296d | The saved check, unchanged | 27 | 27 | 1,216 | 77,827 |
| aca0296d | The extension | 54 | 49 | 2,744 | 109,741 |
| 2e45a794 | The saved check, unchanged, run independently a third time | 27 | 27 | 1,182 | 61,678 |
| 2e45a794 | Twelve profiles of the extension | 12 | 12 | 974 | 14,102 |
| 84d5a968 | The saved check, unchanged, run independently a fourth time | 27 | 27 | 1,474 | 62,068 |

- The staged known issues broke their promises each time. R4b lost confirmed writes, K8c changed outcomes, and K2 and K2c stalled a batch.
- At 4e7c8ef3, three runs showed [X1b](../bugs/X1b-cancel-returned-too-soon.md) and five showed [C18d](../bugs/C18d-forget-beside-a-paused-launcher.md). Neither came back at aca0296d.
- Three other runs failed, and the checkers blamed the check: one was short of CPU, one left an agent uncancelled, and one wiped two disks of a place at once.
- At aca0296d the saved judge missed 2 of its 41 falsified histories. They had been planted in a `run`, which has no acknowledgement to compare with, and were caught when planted elsewhere.
- Promises 40 to 44, 48 to 52, 64, 66, 69, 78, 82 to 84, 94 and 95 were not checked.

Beside the first check, four reviews read the code and tested the core, the clients, the operator's tools and the latest fixes. They wrote up 30 finds, of which this check had shown two. Twelve more reviews then tested the fixes, and
found that many had caused new bugs. Each bug's entry says who found it. Half of H1g's fix and half of Y25n's were undone.

The night of 500,000 agents took 283, 290 and 290 s at 4e7c8ef3, against 225, 221 and 211 s at 8d0f41d, with no violation. The longest stall after a crash was 2.2 s against 0.5 s, and the largest node had 866 MiB against 651. It was not timed again after that.

## Whether the added cases fail without their fixes

Of the 33 cases that had been added to `tests/cases` by 38d381c5, 11 were expected failures. The other 22 each failed at 8d0f41d or, if they cannot run there or their bugs came later, at 1468e66.
Some open bugs did not exist at 8d0f41d, where their cases hold: K2c, Y1d, Y9e, Y9f, Y10c and Y18d.

## The checks at 7b5fcaf7 and 40f499b1

Two more independent checks ran these, with new seeds. The first ran before the last fixes, on a machine whose load average was 110 to 340, and wrote cases for the promises that the
extension leaves out. The second ran after those fixes, at a load average of up to about 130.

| commit | what ran | runs | with no violation | faults and changes | launches |
|---|---|--:|--:|--:|--:|
| 7b5fcaf7 | The saved check, unchanged | 27 | 27 | 809 | 41,200 |
| 7b5fcaf7 | The extension, with repeats of seeds that were late | 48 | 33 | 1,814 | 75,696 |
| 7b5fcaf7 | The cases for the other promises, with repeats | 31 | 27 | 460 | 91,630 |
| 40f499b1 | The saved check, unchanged | 27 | 27 | 1,008 | 66,140 |
| 40f499b1 | The extension's own 27 profiles, and its control | 28 | 24 | 1,934 | 57,939 |
| 40f499b1 | A choice of the cases | 15 | 14 | 224 | 58,133 |

The staged known issues broke their promises at both commits. R4b lost confirmed writes, K8c changed outcomes, and K2 and K2c stalled a batch. No other run lost confirmed data or gave an agent a wrong answer.
The saved judge caught all 41 falsified histories both times. The extended one caught 55 of 56 in the first check, and all 56 in the second.

The first check found no new bug. These were its other failures:

- In eight runs, batches had not ended 75 s after the last fault. The machine was very likely the cause: every core was full, and a sync took 80 ms at the median.
  All seven seeds passed with two cores each and their data in memory. A seed does not fix the timing, so that is no proof.
- In three runs, `forget` of an unknown batch exited 1 after an unanswered try, where the judge wants 2. That exit is documented.
- Two cases looked too early, and Chromium did not start in a third.
- A log reached 303 MiB, where the checker had computed a bound of 286. Three other runs reached 289 to 291. We did not trace it.

The second check found one new bug. **40f499b1 calls a sound `cluster.json` of 7b5fcaf7 damaged,** and the other way round, where it should name both formats.
[R15](../bugs/R15-a-map-from-an-abandoned-history.md)'s fix added a field under the file's checksum, and the file's format number was not raised. The case for promise 83 stopped there, so it did not reach the refusal of other protocols and data formats. The number has since been raised.

The first check covered all 95 promises, some only in part, and neither the full scale nor the unit under systemd. At 40f499b1, the cases for promises 42, 49, 84 and 94 were not repeated.
The extension's runs and the cases at that commit kept their data in memory.
