# OP3 and OP4. A backup bore the command's format, and not the cluster's.

**How it showed.** After going back from a release on trial, the earlier release refused its backups. An earlier command called a backup of a later format whole, and its restore never ended. A restore also finalized an upgrade unasked.

**Found by** an independent tester (a model).

**Cause.** The manifest and the restored map both took the binary's newest version.

**Fix.** Both take the `cluster_version` of the backup's map. Opening a backup checks the map's version too, and a place refuses a state of a version that it lacks.

**Test.** `crates/cli/tests/cluster/rolling.rs` restores with both binaries before `upgrade finalize`, and requires a refusal after it.

**Cost.** A restored cluster may need `upgrade finalize`. The command of ca691e6b still mislabels a backup that it takes of a cluster in format 14, and only later releases can restore that.
