# TP4: An unrelated store blocked a corrected setting

**Found by:** An independent tester (a model), on real processes.

**How it showed:** `order.limit = n` kept `config.limit` from being corrected.

**Cause:** A store through any variable could hit any top-level object, and all methods of a class counted as run.

**Fix:** A variable that holds only new objects hits none, and a method counts once it is named.

**Test:** `a_store_in_another_object_does_not_block_a_corrected_setting` in `crates/conformance/tests/migration/misplaced.rs`.

**Cost:** None measured.
