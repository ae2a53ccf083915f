# 500. The fault tests since the release

## The problem

[Decision 114](114-how-the-fault-tests-differ.md) compared the fault tests up to the release, f37bc3b1. A thousand commits followed, and [241](241-restoring-the-fault-tests.md) read only five of them again.

## How we looked

A model that had written none of those changes read each line that 1b833eff has removed or changed in the cases, the harness, the simulator's checks and scripts, and the tests of the commands and of the models.
It did not read the models themselves. For tests that were added and then changed, it searched every commit for lines in which only a number had changed.

## Unchanged

Each of the release's 39 lines of seeds is in `crates/sim/suite`, with the same count, first seed and flags. The four runs of the harness have the same seeds, sizes and 240 s, on a build with assertions.
We found no limit on time in doubt, on failover or on the audit that had been raised. The cases have one new expected failure, `store:hung-reads`, whose case is new too.

## Less strict

| test | the difference | why it was not restored |
|---|---|---|
| `replication:image-of-the-first-machine-and-an-old-client` | It was expected to fail, and is gone. `old-client-after-growth` checks that old tokens are refused. | No node can pass it ([R4b](../bugs/R4b-whole-first-machine-restored.md)). `docs/guarantees.md` now excludes the situation. |
| Four scripts in `regressions/restores.rs`, and `later_node_after_a_restore` in the cases | When every machine was put back to copies of its files, the cluster once refused the newer map of a machine that had been left out, if its own map had changed since. Three scripts required that, and are gone. The case now restores a backup. | The protection went with the map's milestones ([131](131-founding.md)), and `docs/guarantees.md` says so. **This is a weaker product, and not only a weaker test.** |
| `the_only_node_gives_unknown_peers_time_to_call_on_a_machine_that_was_just_installed`, and two models of machines that are installed afresh | They are gone. | An empty node now serves nothing at all, which other tests require. |
| `halted_places_are_given_up`, and the case after it | They empty four disks of five, and not all three of three. | With no copy of the map there is no cluster to command. |
| The simulator's removal of two metadata replicas | It waits until a third node has the first map. | The same. |
| The growers of `regressions/credits.rs` | They have 600 s to be stopped, and had 90. All six must now be, where one was enough. | A launch is no longer failed for memory that others hold. |
| `cluster/costs.rs` | Its nodes do not fail over for a minute. | It counts bytes, and injects no fault ([320](320-verdicts-that-depended-on-the-machine.md)). |

## Different, and as strict

| test | the difference |
|---|---|
| Repeats of an id with other input | They must be refused as conflicts, and the answers must agree with the launch that ran. |
| `lose_home`, `arguments_after_two_losses_in_turn`, `small_successors.rs` | An outcome now survives its home, so they lose launches that have not ended, or keep the successor from being the witness. |
| Runaways and full mailboxes | A launch that was stopped now waits. The case also requires that another launch ends meanwhile. |
| `room.rs`, `salvage.rs` | Rows fill a disk, and no longer memory. |
| `check/failover.rs` | It names K2c. The run still fails, unless its seed is listed. |

## The nine of 114

One was restored in 241, and the harness's operator in part. The causes that 320 gives for the rest are all still there.

## Duplicated code

We also searched the crates for runs of six lines that are written twice, and read the likely ones among the 114 pairs that are not boilerplate. Most are the frozen copy in `legacy/v10`, tests, signatures or lists of constants.
One is real: a node's `Counters` repeats the eight fields of a place's.
