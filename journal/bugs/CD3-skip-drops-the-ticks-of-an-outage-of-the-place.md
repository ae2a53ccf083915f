# CD3. `--overlap skip` drops the ticks of an outage of the schedule's place.

**How it showed.** A schedule's ticks took milliseconds, and none ran when its `--place` went down. The first tick of the outage ran afterwards. All the others were skipped, well within `--catch-up`, and `failed` stayed false.
`skip` is promised to drop a tick only if one ran at that tick's own time. The changelog says that an outage, or a `--place` that is down, drops none. Release 0.4 drops them too, so the fixes of SD12 and SD14 do not cover both together.

**Found by** an independent tester (a model).

**Cause.** `Schedule::start` gives a tick its span when it comes due, although its batch is made only once its place answers. `span_of` in `crates/schedule/src/ticks.rs` takes it to have run ever since.

**Test.** `waiting_ticks:skip-while-the-place-is-down` in `tests/cases/` fails. `waiting_ticks:wait-control` passes.
