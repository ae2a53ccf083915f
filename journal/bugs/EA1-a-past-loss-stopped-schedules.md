# EA1. After any loss, an offline stand-in stopped every schedule.

**How it showed.** A depot was declared lost, and later its region went down. A schedule in another region made no tick.

**Found by** an independent tester (a model). It came with the fix of [CC7](CC7-a-missed-tick-is-refused-after-two-losses.md).

**The cause.** Before each tick the driver asked the stand-in of every place that had ever been lost.

**The fix.** It asks only while a loss recovery is under way, and only if the batch lacks whole registries. Otherwise no stand-in has a say in the batch.

**The tests.** `stand_ins:tick-after-an-earlier-loss` and `stand_ins:tick-during-a-loss-recovery` in `tests/cases/`.

**What it cost.** Nothing.
