# TH1 to TH4. The first rule for cleanup had gaps.

**How it showed.** A loop whose only wait was in a `finally` ignored `cancel` for ever (TH1). Cancelling a hold replaced an exception between two handlers, and so skipped an undo (TH2). `agent(undo)` in a cleanup returned without running (TH3). The manual did not say what needs format 14 (TH4). No release had TH1.

**Found by** an independent tester (a model).

**Cause.** `Cancelled` came only in place of a wait outside cleanup, and for a hold at the first instruction that was not marked.

**Fix.** It also comes before the next round of a loop around the cleanup. Raising it at every cleanup's end was simpler, but would have come between `with db.transaction():` and the `try` that undoes it. A hold waits until no exception is being handled. A cleanup's `agent(f)` runs. [TI1](TI1-cancelled-between-two-rounds.md) replaced the first two.

**Test.** The last three tests in `crates/place/tests/transcripts/cleanup.rs`.

**Cost.** One step of a cancelled agent may run an instruction at a time.
