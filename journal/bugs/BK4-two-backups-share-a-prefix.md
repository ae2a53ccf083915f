# BK4. Two backups to one prefix both exit 0

**How it showed.** At a store that answers a conditional write with 501, two commands overwrote each other's objects, and the result could not be restored.

**Found by** an independent tester (a model).

**Cause.** The claim on the prefix was one object with a fixed name, which only a condition protected.

**Fix.** Each command writes a claim with a name of its own, and goes on only once a listing shows that and nothing else. [Decision 1070](../decisions/1070-writing-to-a-bucket-safely.md).

**Test.** `bucket::tests::of_backups_that_begin_together_exactly_one_succeeds`, at stores that keep, refuse and ignore conditions.

**Cost.** Two more requests. With keys that may not delete, two backups that begin together can both be refused.
