# TC9. `declare-lost` without `--force` gave up a place that served its tables.

**How it showed.** After `accept-loss`, a write at the place was confirmed, and the `declare-lost` that followed exited 0.

**Found by** an independent tester (a model).

**Cause.** An audited place answers `Busy` to the question that was asked, which counted as silence.

**Fix.** It is asked for a session instead.

**Test.** `old_disks:audited-place-is-not-given-up`.

**Cost.** None.
