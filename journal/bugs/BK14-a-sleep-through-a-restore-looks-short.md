# BK14. A sleep through a restore looks short.

After a restore, `time.monotonic()` showed that `sleep(8)` had taken a few milliseconds less than 8 s.

**Found by** an independent tester (a model).

**Cause.** At a jump of the time of day, `monotonic` left out the whole difference from the offset of its *first* reading. That included drift which earlier readings had already shown.

**Fix.** It keeps the offset of its latest reading, so a jump takes away only itself.

**Test.** `transcripts/timed_readers.rs`: `a_jump_of_the_clock_takes_only_itself_from_the_monotonic_clock`.

**Cost.** None. A program keeps the library that it was built with, so one that an earlier release built keeps the bug.
