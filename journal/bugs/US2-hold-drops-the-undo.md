# US2. `--on-failure hold` dropped the undo in a `finally`, and nothing could run it.

**How it showed.** An agent failed at another depot, and its `finally` went home and freed its stock. That step was dropped. `retry` refused, and `cancel` raised `Cancelled` at the `travel(home)`.

**Found by** an independent tester (a model).

**Cause.** The agent was held although its exception had crossed a wait, so that no retry could help. The same loss followed any later failure in the step in which a cleanup ended.

**Fix.** An exception that has crossed a wait is final, and its step commits. `retry` now finishes such an agent that ca691e6b has held. If a held agent's last wait was in a cleanup, `cancel` runs that cleanup and raises `Cancelled` right after it. [Entry 511](../decisions/511-cleanup-is-not-interrupted.md) has the design.

**Test.** `a_hold_drops_no_undo` in `crates/place/tests/transcripts/cleanup.rs`, and the launch `undo` in `tests/released/ca691e6b/running.tar.xz`.

**Cost.** Such a launch is listed as failed, and no longer as held. Holding an agent restores its image once more. The second part needs format 14.
