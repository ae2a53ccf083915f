# X2b. After the fix of X2, a long computation that watched the clock never saw it pass half a second.

**How it showed.** With a raised budget, `while now() < start + 5: work()` ran until its fuel was gone. It used to end.

Who found it was not recorded.

**Cause.** After half a second only the calls of `now()` advanced the time, by 50 ns each.

**Fix.** Fuel goes on advancing the time, by at most 10 ms from one reading to the next. If the readings have outrun real time by over half a second, the leader
keeps the finished step until they no longer do, so the next step never sees the clock go back. A cancel ends that wait.

**Test.** `a_long_computation_can_watch_the_clock_and_does_not_see_it_go_back`, in `crates/place/tests/transcripts/clocks.rs`.

**Cost.** A step that alternates `now()` with overpriced builtins may wait up to 10 ms for each reading. The default budget cannot reach that.
