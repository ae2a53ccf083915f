# CA2. Cancelling a held child erases its failure.

The parent was the manual's example: `join(timeout=…)`, and `cancel()` on `TimeoutError`. The launch had `--on-failure hold`, and the child raised `TypeError`.
A held child does not end, so the parent timed out and cancelled it. The launch was then `done` with no failures, and `results --check` exited 0.
Neither `batches --failures` nor `inspect --full` had the error or the child's state. Without `hold`, the same launch reports the `TypeError`, and `--check` exits 1.

**Found by** an independent tester (a model).

**Cause.** `cancel_agent` (`place/src/home/cancel_one.rs`) ends the hold, and `end_hold` drops its report. The child ends by `Cancelled`, which `LaunchMut::end` takes for no failure of the launch.

**Fix.** When a handle's `cancel()` ends a hold, the home files the hold's report among the launch's failures. So it does if the hold's letter arrives after the cancel. A hold in a cleanup is not ended at all.

**Test.** `transcripts/held_children.rs`: `a_failure_is_reported_whether_the_cancel_reaches_the_home_before_the_hold_or_after`. `cancel_ends_a_hold_and_a_wait_for_a_service` expected no failure, and now expects this one. From outside: `cancelled_children:held-failure-is-reported` in `tests/cases/`. Its control is `final-failure-is-reported`.

**Cost.** The report has the traceback and the start of each variable, but not the whole state, which a hold keeps in its machine. It changes what replicas do, so it holds only after `upgrade finalize`.
