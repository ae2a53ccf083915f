# TI1, TI2 and TI4. The fixes of TH1 and TH2 skipped undos.

**How it showed.** `Cancelled` came at a loop's backward jump. That was after the last round, and before the `try` that undoes (TI1), or outside a handler in the loop's body, such as `ExitStack`'s (TI4). Cancelling a hold ran on through a plain `except` clause, and committed the step that had been dropped (TI2). No release had these.

**Found by** an independent tester (a model).

**Cause.** A backward jump does not mean another round, and lies outside handlers that cover every wait. Any handling of an exception counted as unfinished cleanup.

**Fix.** The step runs on. If it comes round to wait in a cleanup again, it runs once more from its beginning, and gets `Cancelled` as its first cleanup ends. [TJ1](TJ1-cancelled-in-the-middle-of-a-round.md) moved that point. Of a plain clause, only the head counts.

**Test.** `a_loop_around_a_cleanup_skips_no_undo` and `cancelling_a_hold_runs_no_more_of_a_plain_except_clause`, in `transcripts/cleanup.rs`.

**Cost.** One step of a cancelled agent may run twice.
