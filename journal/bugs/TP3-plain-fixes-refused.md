# TP3: `retry --code` refused plain fixes as renamings

**Found by:** An independent tester (a model), on real processes.

**How it showed:** `seen.append(d)` on a set could not become `missing.append(d)`, and a printed word could not change.

**Cause:** Each line that might have run was taken to have stored something.

**Fix:** These do not count: a method that the held value lacks, a value that is only printed or read by its callee, a constant that the agent has not read, a method that nothing has named, and another display beside one that keeps its keys.

**Test:** `a_line_that_cannot_have_stored_anything_may_take_another_name` in `crates/conformance/tests/migration/misplaced.rs`.

**Cost:** None measured.
