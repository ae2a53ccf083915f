# EH5. Blocks that read the time over 100,000 times write the same times

Six blocks at one place each read `now()` 150,000 times, and wrote their first and last readings. Five of the spans overlapped an earlier one. With 90,000 readings none did.
The reference excepts only a step that neither writes nor sends. In release 0.4, the time stands still within a block.

**Found by** an independent tester (a model).

**Cause.** `AgentClock::wanted_width_micros` takes any block with so many readings for a loop that waits for the time, even if it writes.

**Test.** `tests/cases/run EH5`.
