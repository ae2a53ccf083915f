# SD14. A tick that came while its place was down failed at the loss

**How it showed.** The plan ran zero times, and could not be made again.

An independent tester (a model) found it.

**The cause.** Its launch was offered to the dead place, so nobody could know that it had not run.

**The fix.** A tick's batch is made only once its place answers, and until then the tick can go to a successor. It also waits for a loss recovery to end, which would otherwise cast doubt on the new batch.

**The tests.** `a_tick_that_comes_while_its_place_is_down_goes_to_the_stand_in`, in `crates/cli/tests/cluster/schedules/keeping.rs`.

**What it cost.** `schedule run` waits while the schedule's place is down. A place that dies between its answer and the launch still fails the tick, loudly.
