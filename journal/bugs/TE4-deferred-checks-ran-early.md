# TE4. A deferred trigger lost its deferred checks

**How it showed.** A trigger that posts a debit and a credit failed a deferred check of the balance. A trigger that sums saw half the rows.

An independent tester (a model) found it, in a fix that had not been released.

**The cause.** The fix of OU2 and KN26 ran deferred triggers with `set constraints all immediate`, which also applies to the checks that they queue.

**The fix.** Triggers run in the commit again, with the transaction's own role and path. They are checked and cancelled there.

**The tests.** `deferred_triggers_run_as_in_any_commit`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** The guard of KN26 is weaker against a deferred trigger.
