# UR6. The manual said that an owner can drop a table.

**How it showed.** `table drop` with an owner's token exited 2.

**Found by** an independent tester (a model).

**Cause.** The sentence was wrong. The route has always been the operator's.

**Fix.** The sentence says so.

**Test.** None: only the sentence changed.

**Cost.** None.
