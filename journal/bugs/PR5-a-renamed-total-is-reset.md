# PR5, US7: `retry --code` resets a total whose global was renamed

**Found by:** An independent tester (a model), on real processes.

**How it showed:** An agent had taken 40 bolts and counted them in a global. After the correction it booked 0.

**Cause:** A changed global that had no slot in the new program was dropped.

**Fix:** The launch is refused if the global may have been renamed or moved (`migrate/names.rs`). So it is for an instance's attribute, and for a member of an enum.

**Test:** `a_total_is_never_left_behind_under_its_old_name` in `crates/conformance/tests/migration`.

**Cost:** A correction that deletes one assigned variable and adds another is refused, since that looks like a renaming.
