# EH4. A block that reads the time misses a deadline that it used to meet

A block read the time 100 times, and took 2 s of its deadline of 3 s. It raised `TimeoutError` three times out of three, with no fault and no other agent. Release 0.4 commits it.
With 10 readings, only the first such block at the place timed out.

**Found by** an independent tester (a model).

**Cause.** A rehearsal that outruns its ticket goes on to its end, is rolled back, and runs again within the same deadline. `Spans::widen_for_block` keeps no guess of over 64 readings, so the next block begins with too few again.

**Test.** `tests/cases/run EH4`.
