# TC1, TC2, TC7 and TC8. After `accept-loss`, launches vanish or run twice.

**How it showed.** A repeated `launch` acknowledged 10 and ran 1, and `results --wait --check` exited 0 (TC1). An agent that had hopped in vanished with no report (TC8). A repeated launch doubled its effect at a healthy place (TC2). A launch ran in a cancelled batch (TC7).

**Found by** an independent tester (a model).

**Cause.** The audit settles hops. It does not compare what the place has forgotten of its launches, arrivals and closed batches with what other places know.

**Fix.** Open. No fix has been tried.

**Test.** `old_disks:repeated-launches-run`, `old_disks:arrival-is-reported`, `old_disks:repeated-launches-run-once` and `old_disks:cancelled-batch-stays-closed`, which are expected to fail.

**Cost.** None yet.
