# OP6. A service that was bound after the backup got other idempotency keys after a restore.

**How it showed.** One payment came twice, with two keys.

**Found by** an independent tester (a model).

**Cause.** A binding's identity was a hash of the cluster's id and a session. A restored cluster has another of each.

**Fix.** The identity is a hash of the place's name, the resource's name, and the half of the cluster's id that a restore keeps ([542](../decisions/542-one-identity-for-a-resource.md)).

**Test.** `a_service_that_was_bound_after_the_backup_gets_the_same_keys_and_another_cluster_has_others` in `crates/cli/tests/cluster/attempts.rs`.

**Cost.** None. A name that an earlier release first bound after the backup still gets other keys.
