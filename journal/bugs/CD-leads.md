# Leads on schedules, hints, shelves and the commands on a batch

An independent tester (a model) read these from the code. None is confirmed.

| lead | where |
|---|---|
| With the metadata group and half of the places down, `results`, `cancel` and `forget` probably wait for a batch whose homes and registries all serve. Decision 1080 accepts that, but no page for users says so. A trial on four nodes lost the registries too, and showed nothing. | `learn_of_losses` in `http/eras.rs` |
| `schedule set` is said to keep the options that are left out, but cannot keep `--import-path`. A program with a fallback for a missing module would change silently. | `cli/src/command/schedule.rs` |
| In format 15, an expiry has no timer, and goes by the schedule's present `--keep`. After `set --keep forever` that counts as 0, so a repaired batch may be forgotten as soon as it ends. | `Schedule::look` |
| Under `--overlap skip`, a repair of an old tick stretches its span from its start to now. Ticks that were missed in between would be skipped. | `span_of` in `schedule/src/ticks.rs` |
| A tick that waits for its place is never judged by `--catch-up`, so it may run days late. | `Schedule::decide` |
| In a larger cluster, CD1 should also follow from a cut link to a hint's relay, or from a link that loses only large packets. | `net/overlay/mod.rs` |
| A node with a slow clock that serves `set` or `resume` (CD7) puts the schedule back, which makes paused ticks due again. | `Schedule::begin_period` |
| A refused line's record waits for room at the plan's place, and `cancel` or `close` then cancels it. Its text is then only among the variables of a failure, where a long one may be cut. | `Pass::record` |
| A line that cannot be encoded, such as one with a NaN, bytes or a set, ends the plan. The page names only `Decimal`, and says that a bad line stops no other. This was seen. The tick fails, so nothing is silent. | `machine/src/agent/plan.py` |

**Not tried:** the reservations and the brake on a host of 1 GiB, more than 65,536 hints, and a plan beside `declare-lost` or a restore.
