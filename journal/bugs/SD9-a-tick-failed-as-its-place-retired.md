# SD9. A tick failed as its place began to retire

**How it showed.** The tick's first launch was refused, and that was its outcome.

An independent tester (a model) found it.

**The cause.** The place closed between the tick's start and the launch.

**The fix.** From format 16, a tick's first launch starts even at a place that has closed, or at its successor. A retirement waits for it as for any agent.

**The tests.** `a_tick_s_first_launch_starts_although_its_place_has_closed_or_retired`, in `crates/place/tests/transcripts/schedules.rs`.

**What it cost.** A rule of format 16.
