# How the fault tests differ from those before the round of fixes

A fault test must not be eased to fit a bug, and several had been. This compares the simulator, the harness, the model and the tests in `crates/cli/tests` with 8d0f41d. It leaves out new tests, added
faults and checks, and changes that only follow a type or a name.

## Restored

| test | how it had been eased | now |
|---|---|---|
| `sim/src/check/doubt.rs` | The 10 s began again while a place, or the metadata group, waited for a dead node. | The file is as it was. |
| `sim/src/check/failover.rs` | Groups whose ally's disk hung were excused. | The file is as it was. |
| `harness/src/check/doubt.rs` | c31e4a2 allowed 10 s more during a removal. | The file is as it was before that commit. |
| The simulator's audit | Its 180 s were measured by the slowest node's clock. | They are true seconds. A run that is late only because it waited for a leader fails as [K4d](../bugs/K4d-leaders-return-after-a-minute.md). |
| The simulator's operators | They forced a removal that waited for a dead node, and the run passed. | They still force it, so that the other checks are made. The run then fails as K2 or K2c. At 8d0f41d, some forced removals passed. |
| Lasting cuts | A link was mended for a metadata group in its joint stage (K6e). | It is not. |
| Lasting cuts | A link was mended at once if a replica that could not recover might hold up a move. | It is mended only 45 s after the storm, and the run then fails as K6d. |
| `sim/src/clients/membership_operator.rs` | Two metadata replicas were given up only once the third had the newest map. | That condition is gone. |
| `a_dead_metadata_group_is_removed_without_force_although_another_has_restarted` | It was changed to use force. | It is back, and is expected to fail (K2). The one that uses force stays beside it. |
| `place add` in the simulator | It waited until at most one disk was bad, and no second one was spoiled meanwhile. (At 8d0f41d, only one disk of the whole cluster was ever bad in such runs.) | It does not wait. A run in which the new place then halts fails as [K14b](../bugs/K14b-a-new-place-on-two-emptied-disks.md). |
| Moves and growth in `crates/model` | With `--exclusions`, they waited while the spare node still vouched. | They do not wait. |
| `removing_a_dead_node_frees_...` in `cluster/members.rs` | It was changed to use force. | Its unforced removal is back as `a_dead_node_is_removed_without_force_...`, which is expected to fail (K2). |
| `empty_disks` in `cluster/harness.rs` | It blanked the watermarks too, so that a place with one copy left always halted. | It only empties the disks. A new test in `cluster/lost.rs` blanks them, and requires the halt. |

## The seeds that fail

`crates/sim/expected-failures` names each seed of `.ci/run` and `cargo test` that fails, with its bug. A survey fails if such a seed passes, or fails in another way.
A run names every known issue that it has met, and only once all its other checks have passed. K14b is the exception: it fails a run at once, also with `--known-issues`. The same seeds send the same packets in debug and release builds, and on any number of threads. When this was written:

| seeds | how many fail | why |
|---|---|---|
| The 400 of `.ci/run` with `--overlapping-commands` | about 105 | Nearly all are K2, and one or two K2c. A few commits earlier, K2c had 3 and K6d had 3. A run counts as K2 if any replica has yet to recover, even if an exclusion is in its way too. |
| The 25 of `cargo test` with that flag | 3 | K2 |
| The 200 of `.ci/run` with `--lasting-cuts --timed --relays` | 1 | K4d |
| 400 with `--timed --overlapping-commands`, not in CI | 68 | A place is without a leader, or in doubt, for over 10 s. The one that we traced was K2. |
| 400 with `--hung-disks`, of which CI has 20 that pass | 21 | K2c. In each, the second disk hung within 20 ms of the first one's return. |

So **about half of the removals of a dead node need `--force` in the simulator.** Its storms have a fault every second or so. In each of the twenty or so runs that we read, the death was close to another fault,
or came while another node was down. [K2c's entry](../bugs/K2c-a-death-during-an-exclusion.md) shows why three replicas cannot bear both. At 8d0f41d most of those removals went ahead, by the rule that lost data in
[K1](../bugs/K1-removal-beside-a-bad-disk.md). Seed 21000020 with `--lasting-cuts --overlapping-commands` has been among those that fail at some commits, and not at others.

## Still less strict

| test | the difference | why it stays |
|---|---|---|
| The harness's operator | It forces the removal of a dead node that has been held up for 3 s while every other node is up. Before, an unforced removal had to end by itself. | This is K2 and K2c. Runs with real processes do not replay, so they cannot be named one by one. Hops in doubt still have only 10 s. |
| `removing_a_dead_node_by_force_frees_...` in `cluster/members.rs` | It gives `--force`, after it has seen the unforced command ask for that. It freezes the second node before it kills both, so that they fall silent together. | This is K2. The unforced test stands beside it, and freezes the node too, so that it fails every time. |
| `writes_apply_once_while_their_node_freezes_and_dies` in `api/client.rs` | It waits for the cluster to be healthy between the pause and the kill. | It met K2c only now and then, so it cannot be expected to fail. The case `known:death-beside-a-paused-node` fails every time. |
| `sim/src/clients/owner.rs` | If faults have spoiled two disks or more, and destroyed a lost place's replica, an owner whose launch has no trace repeats it. | The old check demanded data whose every copy was destroyed ([K8g](../bugs/K8g-wiped-before-salvage.md)). No seed of CI's lines with `--losses` needed this when we looked. |
| `Output::Forked` in `sim/src/world/turn.rs` | It failed the run. Now it does so only if the node's disk is good. | It now also means that a founder has set an old log aside before using it (R4). One seed in about 4,000 did that. A second history that is used still fails the comparison of the replicas. |
| The tests in `cluster/lost.rs` and `cluster/warnings.rs` that empty three disks | They accept the loss at a place that has lost two of its three, if it says that it has halted. It always used to go on by itself. `warnings.rs` looks for the halted place's name anywhere in the log line, which may name that second place too, and expects three halted replicas where it expected one. | Two bad disks are beyond the promise, and going on unasked could lose confirmed writes (R3, R10). The rest of each test is as strict, or stricter. |
| `can_go_on` in `crates/model` | Every replica asked its peers once. One may now ask twice, if it holds the answer of a peer that had lost its disk and has recovered since, and a second disk has been lost too. With `--exclusions`, the replicas also readmit each other first. (For a time every replica could ask twice, always.) | The old check was wrong once groups could halt (R10). Such answers are the same as those of two bad disks at once, so the replica must not go on from them. It shows as halted until its next answers. `a_replica_that_hears_of_two_losses_one_after_the_other_asks_again` plays this. |
| `SURVIVES_ONE` in `crates/model` | With `--exclusions`, which is new, the voters that are left need not go on if one of them waits to be released by the failed voter, or by a learner. (For a time the property was waived during any exclusion.) | This is K2c. `a_group_goes_on_without_any_one_node_during_an_exclusion` has the strict form, and is expected to fail. The learner counts only because the check lets no learner answer. |
| A transcript of restored output, from P1g's fix | It no longer requires the lines of several machines in `output`. | [P1h](../bugs/P1h-one-rule-for-restored-output.md) puts those after the gap on purpose. `the_lines_of_several_machines_all_survive_their_home_after_the_gap` has the same program, and requires all its lines there. |

## Different, and as strict

| test | the difference | why |
|---|---|---|
| Lasting cuts | A link is mended if a group has no two living replicas that can talk, a move has no possible newcomer, or two nodes have no detour. So is one of a replica's two links, if the others restart before they have excluded it (K2). | At 8d0f41d no replica was cut off from both others, and CI changed no members beside such cuts. Every cut that was kept then is kept now. But a dead node and a cut between the other two stall a place, and no test says otherwise. |
| `launches_that_the_replicas_of_a_lost_place_acknowledge_...` in `cluster/lost.rs` | It has nine places instead of seven, and loses five. A launch that was never claimed is `Refused`. | It now takes two places to acknowledge a launch (K10), so the old layout acknowledges none. Every acknowledged launch must still be `PlaceLost`. |
| `launches_that_started_at_a_lost_place_...` in `cluster/lost.rs` | The repeat of `near` must now succeed for every id. The refusal is checked with 60 new ids of `far`, and both `launch` and `results` must give exactly the ids whose registrars are not lost. (For a time they were only counted.) | A witness now knows each id of `near` (K10), so none of them is left to refuse. |
| `cluster/inspect_edges.rs`, the rest of `cluster/lost.rs`, and the harness's `check/` | A batch may be incomplete only after two losses, and no longer after one. | That is stricter. |
| `harness/src/overlap.rs` | Its script goes on once its first launch has been acknowledged or refused. It used to wait for an acknowledgement alone. | After two losses the id may rightly be refused ([C22](../bugs/C22-a-refusal-that-nobody-was-told-of.md)). A refusal is accepted only after two losses, in a batch that began by the end of the episode after a loss. A launcher that exits 0 after one fails the run. An independent reading agreed that the old script was wrong, and asked for that bound on the time. |
| `place declare-lost --force`, in the harness and several tests | The command now refuses to give up a place that serves. | With the flag it does what it did. |
| `cluster/inspect.rs`, `documents.rs`, `scripts.rs`, `stale_maps.rs`, `tokens.rs` | A command that cannot give a whole answer must now exit 1, or wait. | They used to accept success there. |
| The founder that has forgotten all growth, in `cluster/members.rs` | It must catch up by itself, and no longer just stop. | That is stricter. |
| `harness/src/check/mod.rs` | A run that was given up has one violation. | It fails as it did. |
| Output after a lost home, in `sim/src/clients/owner.rs` | It may have gaps and later lines, where it could only be cut short. | No line may be repeated, torn or reordered, and the home must really be lost. |
| `sim/src/check/replicas.rs` | A learner may go back to an empty log after an accepted loss. | Accepting a loss is new, and only scripts do it. |
| `Output::Restored` in `sim/src/world/turn.rs` | A node may restart itself. | That is new (R14). A late packet can cause it too, so it does not fail a run. |
| Lasting cuts, before the audit | The links of removed nodes are mended too. | CI removed no node beside such cuts. |
| `sim/src/clients/membership_operator.rs` | `place add` is repeated while a loss recovery is under way. | Only `--losses --member-changes` meets that, which was not in CI. |
| `planted/give-up-a-silent-disk.patch` | Its survey has `--known-issues`. | Otherwise K2 would seem to catch the planted bug. |
| `sim/src/features.rs` | `--member-changes` adds no retirements beside `--losses` or `--lasting-cuts`. | Neither pair was in CI. |
| `sim/src/regressions/removals.rs` | The newer map is put on the disk, and not in `cluster.json`. | A node now takes only the first map from that file (R1). |
| `crates/model` | A presumed death no longer counts as the bad disk of a group of three, and the flaw for that is replaced by `StopWaitingForTheDead`. A node that is removed by force counts as bad while it vouches. | The first is stricter. The second applies only with `--exclusions`, which is new. |

[Decision 241](241-restoring-the-fault-tests.md) says which of the less strict tests have since been restored.
