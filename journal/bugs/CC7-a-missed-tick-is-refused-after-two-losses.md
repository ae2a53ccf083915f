# CC7. A tick that waits out the loss of two places fails with part of its night.

**How it showed.** Two of six nodes died, with two of twelve places. A tick came due. Its plan and all its 2,000 lines were at a healthy place, and the schedule's keeper was healthy too.
The operator removed the nodes and declared the places lost, as the guide says. The tick then ran, and failed with about 1,670 launches: the cluster "cannot tell whether this id of the batch was launched before". No line had been launched before.
A night that is missed in an outage is promised to run afterwards. A tick is never made again. A longer plan stops soon after the first refusal: it launched 28,535 of 60,000.

**Found by** an independent tester (a model).

**Cause.** `claim_batch` in `crates/server/src/http/schedules/tick.rs` waits for every registrar, so it goes on at the very moment of the last declaration. It makes the batch while the loss recovery runs.
The recovery counts that batch among those that existed at the loss, so the stand-ins refuse its unknown ids. If the keeper was lost too, the same happens whenever the recovery takes over a second or so.

**Test.** `lost_ticks:missed-tick-after-two-losses` in `tests/cases/` fails. `lost_ticks:missed-tick-control` has the same loss with the tick due after the recovery, and passes.
