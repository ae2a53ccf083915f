# 1190. A second reading of the tests that changed with the fixes of CD1 to CF8

An independent reader (a model), which wrote none of these changes, read every test, case, judge and CI stage that changed between c96eed0b and 096a1683.
It also read the five changes that [1002](1002-a-second-reading-of-changed-tests.md) lists as having no second reader. It ran none of them.

## Weaker

| test | was the old test wrong? | what is no longer checked | the smallest edit |
|---|---|---|---|
| `regressions/zones.rs`: two tests of the 2 s bound became one expected failure | No. The second failed only when it met the known issue. | A panic in the first scene skips the second. No test that must pass has a bound under 9 s, so a write could go from 2 s to 8 s unseen. | Run both scenes as ordinary tests too, with a bound just above what they take. They now have 5 s. |
| The judge of a repeated `schedule delete` | Yes. A first try that has deleted the schedule makes the second find none. | Any first try excuses it, even one that found no schedule either. A schedule that vanished just before its deletion would pass. `table drop` has the same gap. | In `was_dropped_by_a_first_try`, require that the first try's error lacks those words. |

## As strict, but with a gap

| test | was the old test wrong? | verdict |
|---|---|---|
| `waiting_ticks`: the scene | Yes. It took a tick to have ended after 2 s. | It asks the same of the outage's ticks. But the schedule is paused as the nodes die, so no tick comes due in the outage's first moments, and those before it are not counted. |
| `schedule/src/tests.rs`: four tests gained `begin` | Two took a tick with no batch to run, which is CD3. The others were not wrong. | They check what they did. But the test of properties begins every run at once, so no waiting run ever meets a `pause` there. And `stored_16.json` pins no `begin_by`. |
| `earlier_drivers`, which is new but was changed | No. The fix stops the plan before the gate. | The verdict is the same, and the error must now name the line. The first case may kill a driver that has already failed the tick, so only the case with the early gate shows a takeover. None checks that a stopped plan's output has its other lines. |
| `keeping::a_keeper_that_goes_on_from_an_old_disk_…` | Yes. A tick could halt the place again. | A tick is still due when the old copy leads, which is CC5's trigger. A sleep of 3 s is all that puts the schedule on that copy, and without it the test would pass for nothing. |

## As strict, or stricter

| test | was the old test wrong? | verdict |
|---|---|---|
| `keeping::a_tick_that_comes_while_its_place_is_down_…` | Yes. It waited for `running` with no batch, which is CD5. | The same outcome is required. |
| `plans::bad_lines_stop_no_others_…` | Yes. The manual does not say which refusal a tick names. | Line 2's error is checked in its record, and the message must point to the records. |
| `registries::a_restored_cluster_has_the_lists_and_the_claims` | Yes. No server prepares places through random nodes. | Its assertions are the same. The other backups of the simulator still use random nodes. |
| `holds::corrected_code_has_every_effect_once_…` | No. | Stricter. The refusal must name all 100 launches instead of one, and a second test uses no flag. |
| `loads/holds.py` | No. | Stricter. Every second correction has no flag, and the judge is the same. A slow run may not reach one, since it needs only one correction. |
| `sessions::a_transaction_that_always_conflicts_with_itself_…` | No. | Stricter. It gains a way through a view, a trigger and two functions. |
| `contention` | No. | Stricter. It gains a trigger that the block does not use. |
| `rights:lone-node-is-trusted-in-the-end` | No. | Stricter. Its bound of 15 s is back. |
| `cleanup_agents::an_owners_cancel_ends_such_a_launch_…` | No. | Stricter. An expected failure became an ordinary test. |
| `formats`: the check of released formats | Yes. It refused the growth that its own comment allows. | Only the unused placeholder may go. Each struct that had it must still end in one list, and a new test refuses a changed placeholder. |
| `pinned/packets.txt`, `places.txt` | No. | They gain variants, and `Options` becomes a list. No released pin changed. |
| `pace::a_node_with_few_peers_…` | No. | A new name, and a renamed constant that is still 1 ms. |
| `tiers`, `migration/constants.rs`, `packages.rs`, `json_parameters.py`, `tick_clocks` | No. | They only gain inputs. The range of fuel grew with the program. |
| The simulator's clients and turns, the transcripts' `World`, and the fixtures in `routine.rs`, `driver.rs` and `overview` | No. | They follow renamed types. Work is held back only with `--backlogs`, whose 400 seeds are new. |
| `.ci/stages.py`, `.ci/tools` | No. | Stricter. There is a stage for PostgreSQL 13, and the cases get earlier releases. |
| `tests/cases/expected-failures` | No. | Stricter. 25 lines went, and none came. |

## Later changes

The same reader read these up to 4742630b. It did not read the changes to the planted bug `keep-an-old-range`.

| test | was the old test wrong? | verdict |
|---|---|---|
| `sends`, `retire`, `services`, `storm`: they wait for every node between faults | Only in its scene. It meant one fault at a time, but a readmission counts at the peers. The hang of `sends` would then be the open bug K2c, which nobody has confirmed. | The assertions are the same, and every node must now recover. But no fault comes during a readmission any more, so these tests no longer show that nothing is lost then. K2c's case and seeds still overlap faults. `sends` still restarts a leader just after a paused node wakes, which can meet K2c too. |
| `sessions::a_block_that_computes_for_long_…` | Yes. Its sum could pass 2**63, and the loop then ran far longer than it had measured. | As strict. The block still ends only after one computation of 6 s. |
| `parallel`: 800 visitors for 200 | No. A place now has 256 series under way. | The same assertion, in the same proportion. |
| `engine/contract.rs` | No. | It follows a renamed setting, and draws only two of its levels. |
| `text_as_a_keyword.py` was removed | No. It went with the fix of CE7. | That bug is open again, and its case is expected to fail. |
| `sim/expected-failures` | No. | Seeds moved, with no new kind of failure. The three seeds of K6d are gone, and no other shows it. |
