# SD19. The next night started while the last was being repaired

**How it showed.** The repaired tick was shown as `failed`, with a launch running.

An independent tester (a model) found it.

**The cause.** `Failed` and `Done` were final.

**The fix.** Before a tick starts under `wait` or `skip`, and for `show`, the batches of the last 100 ticks are counted again, with one question to each home.

**The tests.** `the_next_tick_waits_for_the_repair_of_the_last`, in `crates/cli/tests/cluster/schedules/keeping.rs`.

**What it cost.** One more round of questions for each tick.
