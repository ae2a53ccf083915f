# TN4: A new line was refused as a renaming

**Found by:** An independent tester (a model), on real processes.

**How it showed:** `target = here()` could not be added after the wait beside `origin = here()`.

**Cause:** An old line was given a twin although it was still there.

**Fix:** Accesses that both versions have are set aside first ([640](../decisions/640-what-an-agent-may-have-stored.md)).

**Test:** `a_new_line_that_resembles_an_old_one_is_no_renaming` in `crates/conformance/tests/migration/moves.rs`.

**Cost:** None.
