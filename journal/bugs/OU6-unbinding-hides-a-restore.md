# OU6. A restored cluster repeated transactions unasked, if the database had been unbound and bound again since the backup.

**How it showed.** Three payments were made twice, and `resource resume` then counted none as repeated.

**Found by** an independent tester (a model).

**Cause.** A binding after an unbinding had a new identity, and so new slots. The restored place looked only at the old ones.

**Fix.** A name keeps its identity, and the place remembers what the slots held ([542](../decisions/542-one-identity-for-a-resource.md)).

**Test.** `a_database_that_was_bound_after_the_backup_is_seen_to_be_ahead` in `crates/cli/tests/cluster/attempts.rs`, and `crates/place/tests/transcripts/identities.rs`.

**Cost.** It needs format 14. An empty database at a former one's address needs one `resource resume`.
