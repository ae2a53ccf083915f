# OU4. A waiting agent spoiled `pg_restore`.

**How it showed.** The restore failed because the schema `waypoint` existed. Twenty payments were then reported as lost although none was, and another was made twice.

**Found by** an independent tester (a model).

**Cause.** Every fence created the schema and any missing slots. The dump's true slots then collided with those.

**Fix.** Only a binding's first fence, or one for `resource resume`, creates anything. Binding a name that is already bound creates no schema either.

**Test.** `nothing_is_written_to_a_database_whose_dump_is_still_to_be_loaded` in `crates/cli/tests/cluster/attempts.rs`.

**Cost.** A fence calls its function twice, first with the epoch 0, which shows whether a row is new.
