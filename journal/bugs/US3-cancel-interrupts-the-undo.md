# US3. `cancel` interrupted the undo in a `finally`.

**How it showed.** Of 300 agents that reserved stock and freed it at home in a `finally`, 197 to 286 left it reserved after `cancel`.

**Found by** an independent tester (a model).

**Cause.** A cancellation that came during a hop was raised in place of the next wait, which was the `travel(home)` inside the `finally`. Sleeps, `receive`, `join` and calls on a resource that was down were interrupted there too.

**Fix.** The compiler marks cleanup, and `Cancelled` is never raised while any is on the stack. [Entry 511](../decisions/511-cleanup-is-not-interrupted.md) has the design.

**Test.** `crates/place/tests/transcripts/cleanup.rs` cancels eight forms of cleanup after every event of two rounds.

**Cost.** A cleanup that never ends now needs `cancel --kill`. A sleep or a wait for the home looks at each frame once. A hop does not. Sleeps, `receive` and `join` are spared only in format 14, and only programs that are built from now on have the marks.
