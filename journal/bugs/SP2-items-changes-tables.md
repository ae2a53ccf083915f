# SP2. A loop over `items()` went on in another place's table (also KN17)

**How it showed.** A courier that travelled inside the loop delivered one of its depot's ten orders, and two of another's. A loop that wrote ahead of itself saw 9 of its 599 writes (KN17).

An independent tester (a model) found it.

**The cause.** Each page was a new `scan` on the `rebind` handle, and a page was used to its end whatever had happened since.

**The fix.** The loop keeps its place, and drops a page that may be stale: see [decision 521](../decisions/521-pages-that-no-program-sees.md).

**The tests.** `crates/place/tests/transcripts/items.rs`.

**What it cost.** A check for each row, and a new read after each wait. Agents that were launched earlier carry the old library. At first `items()` failed at a top level, which has no place. Such a loop now takes the place where it begins.
