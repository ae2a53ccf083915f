# TT2. A plain `insert` raised "permission denied for language plpgsql".

**Found by** an independent tester (a model), before any release had it.

**Cause.** The driver asked for a new statement's kind with a `do` block, under the transaction's role.

**Fix.** The question is undone ([decision 735](../decisions/735-transaction-control-goes-by-words.md)).

**Test.** `a_write_needs_no_right_to_a_language` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** That of [TT1](TT1-a-block-lost-its-lock.md).
