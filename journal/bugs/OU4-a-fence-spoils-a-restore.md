# OU4. A waiting agent spoiled `pg_restore`.

**How it showed.** The restore failed because the schema `waypoint` existed. Twenty payments were then reported as lost although none was, and another was made twice.

**Found by** an independent tester (a model).

**Cause.** Every fence created the schema and any missing slots. The dump's true slots then collided with those.

**Fix.** Once anything may have committed, only a fence for `resource resume` creates anything. From format 14, binding such a name again creates no schema either.

**Test.** `nothing_is_written_to_a_database_whose_dump_is_still_to_be_loaded` in `crates/cli/tests/cluster/attempts.rs`.

**Cost.** A fence calls its function twice, first with the epoch 0, which shows whether a row is new.
