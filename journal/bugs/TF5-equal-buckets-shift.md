# TF5: a new first bucket takes another's amounts

**Found by:** An independent tester (a model), on real processes.

**How it showed:** With `AMOUNTS = [[] for _ in KINDS]` and a new first kind, `retry --code` reported net amounts as duty. The release had refused this.

**Cause:** A list that started with the old items was taken to have grown at its end. With equal items, that holds wherever the new one is.

**Fix:** An item keeps its position only if it has no later place, or if the program's other lists, constants and literals have changed only at their ends.

**Test:** `equal_buckets_keep_their_positions_only_if_all_else_does` in `crates/conformance/tests/migration/doubts.rs`.

**Cost:** A bucket that is added at the end is refused if the same correction changes an unrelated constant or string.
