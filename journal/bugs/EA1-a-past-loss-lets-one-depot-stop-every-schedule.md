# EA1. After a loss, one offline depot stops every schedule.

**How it showed.** In a cluster of three regions, a depot of the third was declared lost, and the loss recovery ended. That region later went down. A schedule whose place and launches were all in the first region then made no tick,
and `schedule run` waited for the lost depot. Launches by hand ran as usual. The same happens while the recovery from one loss waits for any offline depot.

An offline depot or region is to hold up only its own work, and a tick is to wait only for its place and its batch's registrars. Ticks that wait for longer than `--catch-up` are skipped. Release 0.4 does not have this bug.

**Found by** an independent tester (a model).

**Cause.** The fix of [CC7](CC7-a-missed-tick-is-refused-after-two-losses.md). Before each new tick, `state_if_ready` (`server/src/http/schedules/tick.rs`) asks the stand-in of every place that has ever been lost.
It needs that only while a loss recovery that may hide launches is under way.

**Fix.** It asks only while a loss recovery is under way, and only if the batch lacks whole registries. Otherwise no stand-in has a say in the batch.

**Test.** `stand_ins:tick-after-an-earlier-loss` and `tick-during-a-loss-recovery` in `tests/cases/`. Their control is `tick-control`.

**Cost.** Nothing.
