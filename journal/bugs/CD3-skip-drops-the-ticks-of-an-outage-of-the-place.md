# CD3. `--overlap skip` drops the ticks of an outage of the schedule's place.

**How it showed.** A schedule's ticks took milliseconds, and none ran when its `--place` went down. The first tick of the outage ran afterwards. All the others were skipped, well within `--catch-up`, and `failed` stayed false.
`skip` is promised to drop a tick only if one ran at that tick's own time. The changelog says that an outage, or a `--place` that is down, drops none. Release 0.4 drops them too, so the fixes of SD12 and SD14 do not cover both together.

**Found by** an independent tester (a model).

**Cause.** `Schedule::start` gives a tick its span when it comes due, although its batch is made only once its place answers. `span_of` in `crates/schedule/src/ticks.rs` takes it to have run ever since.

**Fix.** That of [CD5](CD5-a-tick-starts-after-pause-or-delete.md). A tick that waits for its place has not run, so later ticks wait behind it, and its span begins with its batch. Format 15 has no spans, so there the driver remembers when it started the last tick.

**Cost.** In format 15, a driver that takes over a running tick assumes that it has run for 3 s, and skips a tick that came due in those.

**Test.** `no_tick_is_skipped_for_one_that_waited_for_its_place`, in `crates/schedule/src/tests.rs`.

`waiting_ticks:skip-while-the-place-is-down` and `waiting_ticks:skip-before-finalize` in `tests/cases/` failed, and now hold.

**The cases' scene was replaced.** It killed the nodes 2 s after a tick, and took that tick to have ended. Three cases of CD3 and CD5 failed in one run at a load of 180 on 32 cores, where a tick took up to 2 s.
Killing the nodes during a tick gave the same failure in 5 of 10 runs, each with a tick that had begun and was `running` throughout the outage. `skip` is meant to drop the ticks behind such a one, and `pause` does not stop it.
The scene now pauses the schedule, waits until no tick runs, kills the nodes and resumes. It asks the same of the outage's ticks, and all six cases still fail without the fixes.
