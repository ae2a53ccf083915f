# TB9. Broken UTF-16 made two keys into one

**How it showed.** Two keys that each ended in half a surrogate pair were loaded as one row, with status 0.

An independent tester (a model) found it.

**The cause.** The decoder replaced what it could not read with U+FFFD.

**The fix.** Malformed input stays malformed, so each reader refuses it.

**The tests.** `crates/cli/src/decoding.rs`.

**What it cost.** UTF-8 input is validated once more.
