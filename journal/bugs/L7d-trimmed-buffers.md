# L7d. Many trimmed `bytearray`s took more memory than the budget counts

**How it showed.** A review of [L7c's fix](L7c-a-growing-buffer.md), which caused it, found it. One agent kept 90,000 packets that it had trimmed at both ends, and killed nodes of 1 GB six times in 12 s.

**The cause.** A collection left an array alone unless it had more spare room than contents at one end.

**The fix.** An array of up to 16 MiB is always copied, as before. A larger one may still keep spare room, which is part of L7c.

**The test** is `a_small_bytearray_keeps_no_room_that_the_budget_does_not_count`, in `crates/machine/src/heap/collect.rs`.

**What it cost.** A growing array is copied at each collection until it has 16 MiB, so the test of L7c now begins at that size.
