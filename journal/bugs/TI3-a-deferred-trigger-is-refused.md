# TI3. A deferred trigger that grants on a schema, or defines a function, is refused.

**How it showed.** Valid SQL that never touches the schema `waypoint` got 42501. ca691e6b committed it.

**Found by** an independent tester (a model).

**Cause.** Since the fix of TE4, the guard counts every write to `pg_proc` and every update of `pg_namespace` during the commit.

**Fix.** Open. Undoing that fix would bring back a worse bug: deferred checks that ran early, or slots that an agent could erase.

**Test.** `sessions::a_deferred_trigger_may_grant_on_another_schema`, which is expected to fail.

**Cost.** None yet.
