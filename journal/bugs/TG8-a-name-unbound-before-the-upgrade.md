# TG8. A name that was unbound in format 13 still got other idempotency keys after a restore.

**Found by** an independent tester (a model).

**Cause.** Its next identity depended on the new binding's session, which differs in a restored cluster.

**Fix.** It depends on the unbinding's session, which the backup has.

**Test.** Only the tester's reproduction has checked this. The project has no test of it yet.
