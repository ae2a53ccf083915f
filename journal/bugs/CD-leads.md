# Leads on schedules, hints, shelves and the commands on a batch

An independent tester (a model) read these from the code. None is confirmed.

| lead | where |
|---|---|
| With the metadata group and half of the places down, `results`, `cancel` and `forget` probably wait for a batch whose homes and registries all serve. Decision 1080 accepts that, but no page for users says so. A trial on four nodes lost the registries too, and showed nothing. | `learn_of_losses` in `http/eras.rs` |
| In a larger cluster, CD1 should also follow from a cut link to a hint's relay, or from a link that loses only large packets. | `net/overlay/mod.rs` |
| A refused line's record waits for room at the plan's place, and `cancel` or `close` then cancels it. Its text is then only among the variables of a failure, where a long one may be cut. | `Pass::record` |
| A line that cannot be encoded, such as one with a NaN, bytes or a set, ends the plan. This was seen. The tick fails, so nothing is silent, and the page now says so. | `machine/src/agent/plan.py` |

## Followed up

| lead | what became of it |
|---|---|
| Under `--overlap skip`, the repair of an old tick stretched its span over the time between, and ticks that were missed then were skipped. | Fixed. A tick that runs again has a new span. The test is `no_tick_is_skipped_for_the_time_between_a_tick_and_its_repair`. |
| In format 15, `set --keep forever` counted as 0 for earlier ticks, so a repaired batch was forgotten as soon as it ended. | Fixed. That format does not have the tick's own `--keep`, so such a batch is now kept, repaired or not. The test is `in_format_15_a_repaired_batch_is_not_forgotten_at_once_after_keep_forever`. |
| A tick that waited for its place was never judged by `--catch-up`. | Fixed with [CD5](CD5-a-tick-starts-after-pause-or-delete.md). |
| A slow clock at the node that served `set` or `resume` put the schedule back. | It has the cause of [CD7](CD7-one-wrong-clock-makes-a-tick-that-is-not-due.md). |
| `schedule set` cannot keep `--import-path`. | It still cannot, since the cluster has only the built program. The page now says so. |

**Not tried:** the reservations and the brake on a host of 1 GiB, more than 65,536 hints, and a plan beside `declare-lost` or a restore.
