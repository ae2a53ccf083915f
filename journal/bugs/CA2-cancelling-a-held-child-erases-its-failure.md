# CA2. Cancelling a held child erases its failure.

**Open.** The parent was the manual's example: `join(timeout=…)`, and `cancel()` on `TimeoutError`. The launch had `--on-failure hold`, and the child raised `TypeError`.
A held child does not end, so the parent timed out and cancelled it. The launch was then `done` with no failures, and `results --check` exited 0.
Neither `batches --failures` nor `inspect --full` had the error or the child's state. Without `hold`, the same launch reports the `TypeError`, and `--check` exits 1.

**Found by** an independent tester (a model).

**Cause.** `cancel_agent` (`place/src/home/cancel_one.rs`) ends the hold, and `end_hold` drops its report. The child ends by `Cancelled`, which `LaunchMut::end` takes for no failure of the launch.

**Test.** `cancelled_children:held-failure-is-reported` in `tests/cases/`. Its control is `final-failure-is-reported`.
