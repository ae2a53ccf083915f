# TT1. A block lost the lock that it had taken, and its next `set local` raised 55P03.

**Found by** an independent tester (a model), before any release had it. In two runs, 16 and 9 of 40 agents failed.

**Cause.** To ask the server for a new statement's kind, the driver rolled the block back, and then repeated its first statements. Another session took the lock in between.

**Fix.** The question is undone ([decision 735](../decisions/735-transaction-control-goes-by-words.md)).

**Test.** `a_block_stays_in_the_transaction_that_has_taken_its_lock` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** Transaction control is again refused only by a statement's first words.
