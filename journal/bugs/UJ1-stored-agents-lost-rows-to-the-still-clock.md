# UJ1. Stored agents lost rows to the clock that stands still

**Found by** an independent tester (a model), who launched ordinary programs on release 0.3, and let them go on under [tickets](../decisions/811-a-clock-that-stands-still.md).

| one step that | on 0.3 | stored by 0.3, with tickets |
|---|---|---|
| writes 50 rows, with a little work between them and the time as their key | 50 rows | 4 rows, and no error |
| computes five rates from differences of `time.time`, `time.monotonic` or `time.perf_counter` | five rates | `ZeroDivisionError` |
| logs six lines, and then computes one rate | a rate | `ZeroDivisionError` |

Their clock ran on only after ten million units of fuel, because only loops that poll had been thought of. Nobody can correct a stored agent.

**The fix.** Once its ticket is used up, such an agent's reading moves by a microsecond wherever 0.3 would have moved it at all.
Moving by all the fuel would be closer to 0.3. But other steps must wait out the span of a step's readings, and run again if their tickets lie within it, so the span is kept short. That option was not measured.

New programs still behave as in the last column, as the manual says. If one fails by dividing by zero just after reading a stopped clock, its error now names `time.perf_counter`.

The tests are in `crates/place/tests/transcripts/tickets_beside.rs`.
