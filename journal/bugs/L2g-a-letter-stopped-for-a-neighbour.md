# L2g. The fix of L2e stopped a launch whose result only waited for another owner's agents to end.

**How it showed.** On hosts of 1,000 MB, one owner's agents held 70 MB for 50 s. Another owner's launch returned 55 MB between two other places, and failed with `BudgetExceeded` after 31 s.
Before the fix of [L2e](L2e-a-letter-in-its-own-way.md) it ended once those agents had.

A review of that fix found it.

**Cause.** A jammed letter stopped its launch if letters took a quarter of the memory in use. The home cannot see that the rest is at another place, and will be freed.

**Fix.** The launch is stopped only if its letter would not fit even if the nodes held nothing but the letters that are on their way (`is_at_fault_for_jam` in `place/src/leader/room.rs`).

**Test.** `a_result_that_would_fit_waits_for_what_other_places_of_its_nodes_hold`, in `crates/place/tests/transcripts/room.rs`.

**Cost.** Such a letter now waits for as long as other places hold the memory, as it did before L2e's fix. If nothing frees it, that is L2f. The estimate is cautious: it keeps a thirty-second of the whole for programs,
and counts all letters as if one place held them. So a letter that would only just have fitted may still be stopped, as may one that waits beside other large letters.
