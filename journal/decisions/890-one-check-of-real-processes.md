# 890. One check of real processes

## The problem

`crates/harness` (4,800 lines of Rust) and `tests/promises` (8,600 of Python) both loaded a cluster of real processes, broke it, recorded what clients saw, and judged the record.
Each new command or refusal had to be taught to both. A review proposed to keep the second, which also has power cuts, wrong clocks, tokens and backups.

The review took the first for a subset of the second. It was not. This inventory was made by reading both, at d40527e2.
*Before* says how the promise check compared then. *Now* names the counterpart, under `tests/promises/`. Numbers are those of `checks.md`.

## Who used the harness

| use | shape | now |
|---|---|---|
| CI `harness-1`, `harness-2` | 6 nodes, 10 places, 240 s, every fault, debug build, seeds 1 and 2 | `faults-1`, `faults-2`: the profile `deck` |
| CI `harness-3` | 7 nodes, 30 places, seed 3 | `faults-3`: `deck-wide` |
| CI `harness-4` | 5 nodes, 20 places, 2 fanouts, seed 4 | `faults-4`: `deck-fanouts` |
| `cli/tests/faults`, first test | 3 nodes, 5 places, five faults, and then 21 forgeries | `faults-short`: `deck-short`, which `doctor.py` falsifies |
| second test | 8 nodes. n0 loses all its peers but its own place's replicas, for good. A log must name a detour to it. | `faults-cut`: `half-cut-off` |
| third test | 5 nodes, 8 places, four faults and six commands, each once | The four long runs deal all of those |
| `harness/tests/doctored.rs` | 41 forgeries of a history that was written by hand, and four tests of excuses | `doctor.py`: see the checks |
| `run --cluster DIR`, `check --healed-at` | Load and judge for a cluster on other machines, with faults by hand. No script or test used it. | **Gone.** `waypoint night` can load such a cluster, and checks every answer. |

Only `crates/cli` depended on the crate, and only for those tests.

## Faults

| the harness | before | now |
|---|---|---|
| Kinds are dealt like cards, and a run lasts until each has struck | missing: weighted draws | `deck.py`: `Deck` |
| Up to three faults hold together, and all end at once, after up to 3 s or 12 s | weaker: each ended by itself, mostly within 4 s | `DealtEpisodes.next` |
| Faults and commands aim at one place's replicas | missing | `Focus` |
| At most one bad disk in an episode | the same | `COSTS_A_DISK` |
| With fanouts, a calm lasts up to 4 s longer, until a leader moves | missing | `await_a_leaders_move` |
| Nodes have the default settings, and the latest map at each start | different: drawn settings, old maps | `disks.py` |
| `kill`, `restart`, `kill-all`, `pause` | the same | `Faults`, under those names |
| `terminate`, also of a node that is paused | weaker: it woke the node first | `SIGTERM` |
| `kill-group`, `pause-group`, `isolate-group` | weaker: any nodes, not one place's | `kill_group`, `pause_group`, `isolate_group` |
| `pause-all`, `cut-all`, `stutter` | missing | `pause_all`, `cut_all`, `stutter` |
| `isolate`, `mute`, `deafen`, `shred`, each silent or breaking, also for a node that is being added | the same, but for that node | the same names, with `drop` or `reset` |
| `wipe` | the same | `wipe` |
| `roll-back`, to a plain copy that may be used again | different: `cp -a`, used once | `roll_back` |
| `damage`: a byte in each file of a stopped node's log | missing: only sorted files, in one profile | `damage` |
| `fill-disk`, of 1 GB, with 0, 1 or 24 MiB to spare, among other faults | weaker: alone, in one profile | `fill_disk` |
| `hang-disk`: the file system is frozen, so writes block too | weaker: only syncs blocked | `freeze_disk`. `thaw.py` sees that no frozen disk outlives a run. |
| A last kill of every node | the same | `recorder.py`: `audit` |
| A check that links really pass through the proxies | not needed: nftables marks each node's connections | |

## The operator's acts

| the harness | before | now, in `changes.py` |
|---|---|---|
| `add-node`, until the cluster has its size again. The node must join. | the same: `--wait-healthy` waits for it | `add_nodes` |
| `remove-node`: mostly two at once, of one place | weaker: any two | `remove_nodes` |
| `lose-node`, with or without `--force`. It is forced later only if replicas are held up for 3 s. | weaker: forced whenever a calm removal asked, or took 30 s | `lose_node` |
| `add-place`: one or two, and a row there at once | weaker: no row | `add_places` |
| `retire-place`, `lose-place --force`: one or two, also both for one place | weaker: never both | `retire_places`, `lose_places` |
| `mistype`: `results --wait`, `cancel` and `forget`, then a launch under that name | weaker: one of them | `mistype` |

## Loads

| the harness | before | now |
|---|---|---|
| Tours: a write and a line after each `go`, up to 400 KB, ending in a result, an exception or a cancel | the same, up to 4 MB | `agents/rover.py`: `solo` |
| Relays: senders, a receiver and a server on the move, and dead letters | the same | `team`, `brood`, `talk` |
| Naps: a sleep, and a timeout | the same | naps of `rover.py` |
| Fanouts: 100 children, 40 stops, one in 25 over 64 KiB | missing | `loads/fanouts.py` |
| One place is always full, one flickers, and one does not exist: 5%, 20% and 5% of stops | weaker: a squeeze in some episodes | `loads/capacities.py`, `Waves.plan` |
| Rivals for an id, at once and while it runs | the same | the fates `race` and `repeat` |
| Old batches are launched again, from other places, with new ids, all through the run. The 50 oldest are again at the end. | missing | `loads/launchers.py`: `come_back` |
| Launches and loads at places that are going or gone | missing | `Places.draw` |
| Stops at places that `places()` has just listed | the same | the stop `newest` |
| Cancels of a launch and of a batch, and launches under closed names | the same | the fates `cancel` and `cancel some`, `reopen` |
| A cancelled batch is read after a late launch | missing | `reopen` |
| `forget` of a running batch | missing | `forget_too_early` |
| Each launch is followed as it prints | weaker: one wave in 14 | `follow`, on two threads, and `ask_around` |
| One reader follows one batch through the whole run | missing | `marathon` |
| A reader beside a slow launcher, which is paused for 10 s one time in eight | weaker: paused once, in one profile | `overlap` |
| 24 clients read and write cells | the same, over HTTP | `clerks.py`: 24 tellers |
| Loads and dumps, many at once | weaker: one thread | `loads/rows.py` |
| New work begins whether or not earlier work is held up | the same, up to 10 batches | up to 15 batches, and `keep_starting` |

## Checks

A rule in bold was missing or weaker. It now holds for every profile, unless it says *deck*, and has a falsehood of its own in `doctor.py` or in its load.
The exceptions are the two marked †, which the recorder decides, and which reach the judge as events that `doctor.py` already forges.

| the harness | checks | what had to change |
|---|---|---|
| `Progress`: every call is answered, within 90 s of a healing. No node dies. | 15, 30, 32, 34 | **Deck: after every episode, and for every call†.** Before, it was after half of them, and for batches only. **A node that is leaving may not crash either†.** |
| `DoubtResolves`: 10 s from a healing | 180 | **Deck: 10 s.** Check 15 allowed 35 s. |
| `OneOutcome` | 7, 8 | **Also for ids that are added to an old batch.** With a deck, every kept batch is read again at the end, and not a third. |
| `FirstLaunchWins` | 18, 101 | **Deck: each impostor is named as a conflict. One loss no longer excuses a launcher that is told nothing.** |
| `Meaning` | 1, 24 | **A cancelled launch may have no unplanned error. A raced launch needs a cause to fail.** |
| `Verdicts` | 14, 28 | **A place that has gone says `retired`, and nothing else. `go(here())` is never full. The first hop is judged too. Nobody arrives at a place that does not exist. A full disk excuses refusals for only 10 s after the healing.** |
| The same: where a launch failed | 9 | **It is where its last step was, or the next stop.** |
| `Output` | 22, 23 | |
| `EffectsOnce` | 5, 10, 21 | **The counts of fanouts.** |
| `Linearizable` | 6, 11, 19, 20 | |
| `Messages`, `Calls` | 12, 13 | |
| `NothingLeft` | 17 | **Also `launches_running`, and an open place that does not answer.** |
| `Clocks` | 23 | |
| `Changes` | 181 | **Deck: no refusal but the harness's two.** Check 30 allows several beside any fault. |
| `KnownPlaces` | 27 | **For the loads of `rows.py` too.** |
| `Dumps` | 26 | **For dumps that overlap loads.** |
| `ClosedBatches` | 25 | **A launch under a forgotten name must not exit 0. One under a cancelled name must end as `Cancelled`.** |
| `LossIsContained` | 29, 30 | **One loss no longer excuses a failing command,** unless that names a place which is going. Before, any loss excused any command beside it. **A cancel may fail only if its launches' homes are lost.** |
| `LossReports` | 29 | **The state must have the launch's arguments,** and not just some frame. |
| `ExitStatus` | 30, 31, 102, 139, 182 | **A running batch cannot be forgotten. Deck: a sound launcher is given up only by a reader that began while it was sending.** |

## What is not the same

- **Root.** The harness cut links with proxies, so it ran anywhere under `cargo test`, and left out only the two faults of disks. The promise check needs root, so without root CI now skips all these runs, and says so.
  `cargo test` then cuts no link under load, and judges no history. It still kills and freezes real nodes under load, and checks every answer: `cluster/night.rs`, and the storms of `cluster/references.rs`. The simulator cuts links.
- **Silent links.** A proxy held bytes, and passed them on the moment that it was healed. nftables drops packets, and TCP sends them again after its backoff. That is harder on the limit of 10 s, and is what a real network does.
- **The Rust client as a library.** Launches, cancels and loads now reach it through the command. Its retries of a write that adds are no longer under these faults, since the tellers speak HTTP themselves. The clerks of `waypoint night` make such writes, in `cluster/night.rs` and the profile `nights`.
- **A cancelled launch is not followed to its end.** Its output is judged from its outcome.
- **Old ids and new ones** are sent by two commands, and not in one.
- **SIGTERM** spares a node that is being removed.
- **A run that is given up** is judged as far as it got, and not reported as one violation. The history has a diagnosis.

## The options

1. Add the missing faults to `storm.py`, and give CI four more profiles. That would change the workload of every profile, and would still not hold faults together or aim them.
2. Translate the harness, with its agents and its judge. That keeps two of everything, in one language.
3. Port its way of dealing faults, add the few missing loads, and tighten the one judge. This was chosen. The old profiles draw what they always drew, and gain the stricter rules.

## The runs so far

All were on a machine with a load average of 80 to 300, at idle priority. Seeds were never changed.

| run | build | result |
|---|---|---|
| the harness, as `harness-1` | debug | No violation: 4,584 launches, 34 faults. One hop ended 8.3 s after a healing. |
| `half-cut-off` | debug | No violation, with the first, larger load. |
| `deck` for 30 s, and `deck-short` | debug | **Batches had not ended after 75 s,** and one `status` took 8.6 s. The machine gave each run about one core. |
| `deck`, with the smaller load | optimised | **Recovery took over 90 s,** by the wrong rule below. |
| `deck-short`, with the smaller load | optimised | **Two batches had not ended after 75 s.** |
| `deck-short`, with the rule mended | debug | No violation: 1,516 launches. All 41 falsehoods were caught. |
| `losses` for 30 s, under the stricter judge | optimised | No violation: 980 launches, of which 35 were lost with a place. |
| `deck` for 240 s | optimised | 12 episodes. |
| `deck-wide` and `deck-fanouts` for 240 s | debug | 11 episodes each. |

The last three were stopped before their ends, to free the machine, and **were not judged**. Their histories have no stall, no crash, no alarm and no failed change.

The new profiles were changed three times after a failure. A second reader should check each.

1. **The load was too large.** It first had up to 30 batches of 16, or about 5,800 hops under way. The harness has at most about 1,800, and passed beside it. It is now 15 batches of 10, which is 1,800 by the same estimate. The estimates are from the plans, and were not measured.
2. **The 90 s were counted wrongly.** They included whole scripts that began after the healing. The harness counts only calls from before it, and so does the deck now.
3. **A launcher that the check had killed** was given up after its repeat, which said that it did not count as one, since a place had not answered. That is documented, and the harness killed no launcher. Such batches keep the old rule.

Both of the batches that did not end had launches of the kind `talk`, with up to 48 rounds. Others of that kind took up to 61 s in that run, at about a second for each round, and `stuck` named nothing.
So they were probably slow, and not stuck. That was not shown.

## What remains

- Run each of the six CI stages to its end twice, on the debug build, and note their times and cores. So far the rules for two losses, and check 180 after long cuts, have judged no whole run.
- Run the stage `promises`, with the falsehoods of `calm`, and the profiles `backups` and `retirements`, under the stricter judge.
- Compare the amount of work with the harness's, on a quiet machine.
- Kill a run while a disk is frozen, to see `thaw.py` work.
- Compile the workspace without the crate.
