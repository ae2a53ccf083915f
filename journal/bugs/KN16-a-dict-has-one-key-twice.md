# KN16: after `retry --code`, a dict has one key twice

**Found by:** It was a documented limit. An independent tester (a model) reproduced it.

**How it showed:** The totals were 5 and 2, in place of 7.

**Cause:** A dict remembers what each key's `__hash__` gave. The hash of a top-level object comes from its position in its module, which the correction had changed.

**Fix:** The new program hashes the keys again during the translation (`migrate/keys.rs`). The launch is refused if that fails, or two keys are now equal. An integer that is a top-level object's id becomes its new id. A hash that the program has itself combined and stored is still not computed again.

**Test:** `keys_are_hashed_as_the_new_code_says` and `edits.rs` in `crates/conformance/tests/migration`.

**Cost:** A translation runs the program's `__hash__` and `__eq__`, with limited fuel, in a child process first.
