# TM4. Several short waits for locks failed a statement with 57014, although one long wait did not.

**Found by** an independent tester (a model).

**Cause.** Only `lock_timeout` told waiting from working, and it starts afresh at each lock.

**Fix.** The second half of a slow statement is sampled from another connection. If it has waited for a lock timeout in all, its timeout runs the transaction again.

**Test.** `short_waits_for_locks_do_not_add_up_to_a_timeout` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** One more connection while any statement is that slow.

**What is left.** Waits in the first half still count, as do those of under a sixth of the timeout in all.
