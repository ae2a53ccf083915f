# 1002. A second reading of the tests that changed after release 0.4

An independent reader (a model), which wrote none of these changes, read the removed and changed lines of every test, judge, model, planted bug, CI stage and list of expected failures since a2461d4c. It ran nothing.

## Weaker

| test | was the old test wrong? | what is no longer checked | the smallest edit |
|---|---|---|---|
| `unwinding::a_cancel_kills_a_program_whose_library_has_no_cancelled`, `cleanup_agents::a_cleanups_wait_that_began_in_format_13_lasts_its_time` | No. It relied on letters that [1020](1020-cancellations-go-to-nodes.md) removed. | These cancel as the owner, which must work without hints. Hints now return after 20 s in every variant, so they can do the letters' work. | Let hints return only in the variants that have a second agent. |
| `launches::a_cancellation_that_a_second_place_knows_outlives_the_home`, `a_launch_can_be_cancelled_after_a_cancel_of_its_batch_that_missed_a_place` | No, likewise. | Hints return as soon as the recovery ends, so nothing shows that the successor repeats them. | `stop_losing_hints_after(20.0)` in place of `loses_hints = false`. |
| `offline::a_region_that_is_down_holds_up_only_the_batches_with_a_home_there` | Yes: `cancel` exited 0 while a visitor might run on (ZN1). | A `cancel` that warns and exits 0 at once would pass too. | Before the region starts, require that the command has not exited. |
| `agents::an_agent_carries_only_what_differs_…` | No. | The bound went from 20,100 to 20,300 bytes after it failed, as it had once before. Its author saw 20,101 to 20,112. 600 digests vary by about 12 bytes, so the image has probably grown. It still tells 20 KB from 300 KB. | A bound of 20,160, and the growth in the journal. |

## As strict, or stricter

| test | verdict |
|---|---|
| `unwinding::a_handlers_line_comes_after_…` | A program's cancellation now goes by hints alone. The first ones are still lost, so it arrives late, which is the point. That is a real cost of 1020: with every hint lost, it never arrives. |
| `sessions::whatever_the_server_takes_…` (CI20) | It measured the disk. It has the same texts and limit, and a skipped text now fails it. |
| `rolling::from_format_13` (CI21) | It could meet a bug of 0.3. No new outcome is accepted. Four old nodes and waiting calls are now tried apart, and not together. |
| `regressions/zones.rs` | Stricter: both were ignored. Survival is checked within 9 s, before a replacement at 10 s. The 2 s remain, once as an expected failure. |
| `tickets`, `tickets_beside`: three tests of a clock that stands still | They asserted PY2. `readings.rs` checks the new rule, with a bound on how far a step moves the time. |
| `cancelled_children::cancel_ends_a_hold_…`, `passwords`, `url_to_store`, `two_readings` | They asserted CA2, KN25 and a key that loads twice. Each requires the opposite as exactly. |
| `schedules::a_plan_that_goes_wrong_…` | It asserted SD15. Its plan had to become finite, since a bad line no longer ends one. |
| `schedules::a_name_is_used_once_…`, `schedule/src/tests.rs`, `plan.rs` | They asserted UR8, SD12, an expiry by the time of day, and prints among lines. New tests have what they dropped. `stored.json` is unchanged. |
| `test_decimals.py` | The long `Decimal` is now refused as an argument, which a new test requires. It is still read from a result. |
| `night.rs`, `upgrade.rs`, two benchmarks | Only `--cluster` is new (UR5). |
| The night's check for agents that are left | The same on a cluster of its own. Beside other batches, where a night was refused before, it sees only what `stuck` shows. |
| `migration/constants.rs` | An expected failure became ten shapes that must be refused. |
| The model of recovery | Safety is stricter, by one exception fewer. A replica that doubts pacts is excused from progress, which is DK4's rule. Without removals the model's emptied replica trusts a pact and the real one does not, so there it shows safety but not progress. |
| The model of the registry, the simulator's carrier and check of replicas | They only gain faults and properties. |
| Three planted bugs | The same bugs, on lines that changed. |
| `released`, `rolling`, `pinned` | They gain release 0.4. Four new names of the prelude are optional, since old programs lack them. |
| The tests of huge pages | They went with their code. |
| `.ci/stages.py` | Stricter: eleven ignored tests have stages, and CI skips no stage. |
| `sim/expected-failures` | 87 seeds for 97, with no new kind of failure. But K6d has three seeds for one. Every seed now runs differently, so that may be chance, and nobody has checked. |
| `tests/cases/expected-failures` | Only new cases were added. |

## What became of the weaker tests

The reader's mends were applied and run. All pass but one: `a_cleanups_wait_that_began_in_format_13_lasts_its_time`, with every hint lost for good, leaves a mailbox at the home. It passed before [hints replaced the automatic letters](1020-cancellations-go-to-nodes.md).
By a reading of the code, which no run has confirmed, the cause is in the case of `receive(20)`:

1. The only agent waits at the home, and format 13 did not say that the wait is a cleanup's. So `LaunchMut::cancel` interrupts it, and issues nothing. The command is answered `Done`, and asks for no letters.
2. The step finds the cleanup, waits again and sends `Post::WaitsOn`. The machine forgets the cancellation, and only now does the home issue it.
3. That used to bring automatic letters. Now letters go only for a command that waits (`Announcer::await_letters`), and none does.
4. Without hints, the agent leaves its cleanup and sleeps on. The mailbox is that of this living agent, so it is no leak.

A fix would have the home send letters when `WaitsOn` issues an owner's cancellation. The command would still have been confirmed too early, as it was before.

The strict form was expected to fail until [CE10](../bugs/CE10-an-owners-cancel-travels-only-by-hint.md) was fixed. Both forms are now ordinary tests.

Three tests were changed after this reading, and have had no second reader:

| test | why |
|---|---|
| `plans::bad_lines_stop_no_others_…` | A tick names the first refusal that its driver learns of, which may be line 3's. The test now checks line 2's error in that line's record. |
| `keeping::a_keeper_that_goes_on_from_an_old_disk_…` | In 1 run of 19 the place halted again, as it must if its old copy has missed a launch. We infer that a tick came between the kill and the deletion. The only tick is now due after the deletion. |
| `registries::a_restored_cluster_has_the_lists_and_the_claims` | Its operator prepared each place through a random node, whose map could be old. About 9 of 33 places missed each try, so it passed only by luck. It now uses one node, as a server does. |

The two tests of the 2 s bound in `regressions/zones.rs` also became one expected failure, because the second passed and failed by turns as the protocol changed.

The promise check sometimes runs a command twice on purpose. Its new load of schedules failed once, because the first `schedule delete` exited 0 and the second rightly found no schedule. The judge now treats that as it does `table drop`. This has had no second reader either.
