# PR3, US4: `retry --code` shifts a named tuple's fields

**Found by:** An independent tester (a model), on real processes.

**How it showed:** An agent took 3 bolts, and booked 1,990, which was their price.

**Cause:** The instance kept its items by position, and the new class read them by its own positions.

**Fix:** The launch is refused, unless the only new fields are at the end and have defaults, which are filled in. Moving the items by name would be wrong for a correction that mends names which were in the wrong order.

**Test:** `a_named_tuples_fields_keep_their_values` in `crates/conformance/tests/migration`.

**Cost:** Renaming a field is refused too. It looks the same as replacing it.
