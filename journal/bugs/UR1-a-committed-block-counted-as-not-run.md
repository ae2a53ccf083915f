# UR1. `retry --code` took any edit of a `with` block that had committed

**How it showed.** An agent failed just after a transaction. The correction moved a division by 100 into the block, and was taken with no flag. It booked 1250.00 euros, where both programs book 12.50.

**Found by** an independent tester (a model).

**The cause.** An edit below the line at which a frame stood counted as not yet run. The call of `__exit__` has the line of the `with`.

**The fix.** A statement has run if one of its ops may have. A gap between statements has been passed if control may have left what is before it, or come to what is after it (`progress.rs`). See [decision 1030](../decisions/1030-every-difference-is-an-edit.md).

**The test.** `a_block_that_waits_as_it_ends_has_run` in `conformance/tests/migration/rule.rs`, and the property test in `mixtures.rs`.

**What it cost.** Nothing.
