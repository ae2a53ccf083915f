# Auditing the tests after the round of fixes

Before the round, a review listed the tests that had been eased to fit a bug, the simulator's own faults, the fixes without a test, and the failures that were never explained. This is what became of each. [Entry 114](114-how-the-fault-tests-differ.md) is later, and covers the tests that the round itself changed.

## Tests that had been eased

| commit | what it eased | now |
|---|---|---|
| 436def2 | The simulator's operators never removed a live, silent node as dead. | Restored with [K1](../bugs/K1-removal-beside-a-bad-disk.md). |
| c31e4a2 | `DoubtResolves` allowed 10 s more during a removal. | Restored. |
| d9bb4cf | Lasting cuts avoided crashes, single lanes and changes of members. | Restored. `.ci/run` adds `--planned-stops` and `--overlapping-commands`. The flag now accepts `--member-changes` too: see below. |
| 758e50d | The simulator's operator forced a removal if a new replica looked emptied. | That rule is gone. It forces only the removal of a node that is really dead, when the command would ask for `--force` ([K2](../bugs/K2-excluding-a-silent-replica.md)). |
| 116d7b5, fea6c4e | Refused and missing launches, shrinking output and a failed `results` were accepted after any loss. | They are accepted only after two losses ([K10](../bugs/K10-witnesses.md)). Output that survives its home may have gaps, but no repeated, torn or reordered line. |
| 8af48e0 | Python's `places()` gave an unconfirmed list. | A place confirms it ([K14](../bugs/K14-new-place-left-out.md)). |
| 33a8bcb | One bad disk in the whole cluster while members change. | One for each group. |
| 1045c7e | The fuzzer allows six named panics. | Unchanged. A peer that lies is outside the fault model, and still stops a node and not just one replica. |
| journal 107 | Random `decimal` programs leave out powers. | Unchanged. Our powers are rounded correctly and those of the C module are not always, as [the language](../../docs/language.md) says. For example, a power that underflows under `ROUND_UP` can be 0 there. |

The review found the other rows sound, or restored already.

## The simulator's own faults

| flags | before | now |
|---|---|---|
| `--losses --member-changes` | Its operator did not retry, and its agents expected no loss. | 600 seeds pass, and 200 of them are in `.ci/run`. |
| `--lasting-cuts --overlapping-commands` | It could spin for ever. | It no longer waits for a removed node, and is in `.ci/run`. |
| `--timed --overlapping-commands` | It did not allow for the wait after a dead node's removal. | That wait is gone. 5 of 600 seeds still passed the 10 s when we looked. In those that we traced, a node died for good close to a pause or a restart, which is K2 or K2c. The check stays strict, and the flags stay out of `.ci/run`. |
| `--lasting-cuts --member-changes` | It was refused. | 398 of 400 seeds pass. In the other two, a metadata group had lost two disks, was founded again on one node, and stalled as it grew towards a node behind a cut link. That is beyond the fault model, and is not mended. |

## Fixes that had no test

The second half of the fix for seed 7000815 ([86](86-seeds-into-scenarios.md)), and the point at which loss recovery stops counting letters ([27](27-losing-a-place.md)), each have a transcript now, in
`crates/place/tests/transcripts/launches.rs`: `an_agent_whose_birth_was_lost_is_noticed_if_it_arrives_and_ends_during_the_loss_recovery` and `a_letter_that_is_sent_late_in_a_loss_recovery_is_not_taken_for_lost`.
With those two fixes undone, they fail, and no other test of that file does. The fix in 7906490 had a test already, `a_forced_report_passes_the_rate_limit_and_delays_the_next_regular_one`.

## Failures that were seen once

None was reproduced, so these are only the likeliest causes.

| entry | what was seen | likeliest cause |
|---|---|---|
| 19 | Stalls of 13 and 52 s, and an abort | A node died while a restarted replica still needed its answer (K2). The abort was in a log that has been replaced. |
| 65 | A stall of 4.18 s | Unknown. Six hundred starved nodes shared its disk. |
| 70 | An outage of 73 s | The timeout of 74 s for a lost snapshot, which that entry removed. |
| 57 | Four machines lost their links | Unknown. It needs the 600 machines. |
| 98 | Two lost entries | K1. The operator that showed them is back in `.ci/run`. |
| 7906490 | One failure of the test that removes two paused nodes | Reports of retries used up the rate limit, and hid the line that the test waits for. That commit fixed it. |

## The harness

A run that is given up has one violation, which names its oldest open call. `crates/harness/tests/doctored.rs` now tests that.

The harness had read results only after their `launch` had ended, so it could not have seen [C2](../bugs/C2-launch-before-its-lease.md) or [K3](../bugs/K3-paused-launcher.md). One more client now reads beside a launcher that is slow,
and now and then paused for 10 s (`overlap.rs`). In the four runs of `.ci/run` it made 122 such reads. Three exited 1 for a paused launcher, and the rest were whole.
