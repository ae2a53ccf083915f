# KB15. `batches` counted too few failed children in old batches.

**How it showed.** It was known from [decision 802](../decisions/802-converting-at-the-switch.md): a child that was cancelled after `main` had returned was not counted if its launch ended in format 13.

**The cause.** A recount would have read every outcome in the one record of the switch.

**The fix.** After the switch to format 16, a place reads its batches from before format 15 a few outcomes at a time, as it wakes overdue agents (`place/src/state/recount.rs`). It counts the cancelled children by cause, and raises each count that is lower. So those that format 14 had counted are not counted twice.

**The test.** `cancelled_children_that_version_13_left_out_are_counted_once` in `place/tests/transcripts/switches.rs`.

**What it cost.** One pass over those outcomes after `upgrade finalize`. A place that retires during it leaves the rest as they are.
