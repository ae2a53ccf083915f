# CN1. A function's temporary table reached other agents

**How it showed.** 24 of 40 agents that called one function counted each other's temporary rows.

An independent tester (a model) found it.

**The cause.** The driver judged by a statement's words whether it had changed its session, and `select f()` looked harmless.

**The fix.** Every transaction is followed by a reset, in the same round trip as its end. A session is reused only once the server has confirmed that ([decision 530](../decisions/530-clean-sessions-and-fresh-statements.md)).

**The tests.** `nothing_that_a_function_leaves_in_its_session_reaches_the_next_transaction`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** About 0.2 ms of the server's time for each transaction. A sequence with a `cache` skips numbers.

**What is left.** PostgreSQL cannot reset the seed of `random()`, an extension's own memory, or the fact that a custom setting exists. A function can still leave those.
