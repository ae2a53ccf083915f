# D3e. After a write had found the disk full, the log could drop code that its entries still named

**How it showed.** A review of the core suspected it from the code, and a test of the log confirmed it. It was not seen with real processes. The node would have found a program missing at its next start, and set its log aside.

**The cause.** A checkpoint that does not fit is postponed, and so is the dropping of the code that it frees. After a failed write, the batches that were left were sifted again. An older checkpoint of the same
place among them then displaced the postponed one, and the code was dropped although the entries between the two stayed.

**The fix.** A write that fails has postponed nothing, and the next try begins with the whole batches.

**The test** is `a_second_try_after_a_full_disk_still_keeps_the_code_of_a_postponed_checkpoint`, in `crates/server/src/log/tests/small_disk.rs`.

**What it cost.** Each sync copies the list of its batches.
