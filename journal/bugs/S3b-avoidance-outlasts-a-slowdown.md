# S3b. A preferred leader got its place back only four minutes after the faults had ended

**How it showed.** In a survey with `--member-changes --tellers`, whose audit ran out of time.

The simulator's random seeds found this bug.

**The cause.** A replica avoids a peer that has given up its leadership for a minute. Its node was short of CPU at that moment, so the minute was stretched, and was not shortened when the [slowdown ended](S3-the-end-of-a-slowdown.md).

**The fix.** It is now shortened then, like the other timers.

**The test.** Seed 5070321 of that survey, which `.ci/run` includes. It has no scenario of its own.

**The cost.** None.
