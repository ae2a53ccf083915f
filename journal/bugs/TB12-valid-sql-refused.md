# TB12. Valid SQL was refused as touching the slots

**How it showed.** In a database that defaults to serializable, about 95 of 100 inserts raised 42501. So did any use of an alias named `waypoint`.

An independent tester (a model) found it.

**The cause.** The driver's own query left a predicate lock on the slots, which outlasts its transaction. The check of words took every `waypoint.` for the schema.

**The fix.** Predicate locks do not count, and the driver's own queries are read committed. From format 14, a plain statement is refused only for the names of Waypoint's own objects.

**The tests.** `a_statement_that_does_not_touch_the_slots_is_not_refused_for_it`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** The alias works only after `upgrade finalize`, because an older node would replay the block differently.
