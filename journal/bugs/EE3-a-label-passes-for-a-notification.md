# EE3. A foreign read is refused for a label or a table's rule

These reads through `postgres_fdw` raise 0A000, and making the server read-only, as the message advises, does not help. Release 0.4 returns their rows.

- The view calls a function that has the text `'Notify party'`, or `notify` in a comment. So does a materialized view, whose function no read runs.
- The relation is a table with a rule that notifies on `insert`.
- The view's function calls the built-in `upper`, and another schema has an `upper` that notifies.

A read from a read-only server also took 36 ms where it had taken 12, on a busy machine, since each now makes nine temporary tables.

**Found by** an independent tester (a model).

**Cause.** The fix of [KB8](KB8-effects-behind-a-foreign-view.md). `about_notifications`, in `outside/src/postgres/foreign.rs`, searches literals and comments too, follows the rules of every event, and pairs functions by their bare names.

**Fix.** Labels, comments, a table's rules, materialized views and namesakes in other schemas no longer count.

**Test.** `tests/cases/run EE3`.
