# SP5. `items()` failed if large rows followed small ones

**How it showed.** A loop raised `ValueError` for a page of 76 MB.

An independent tester (a model) found it.

**The cause.** The number of rows in a page was guessed from the last page, and nothing bounded its bytes.

**The fix.** The place ends a page at 128 KiB, or after its first row.

**The tests.** `crates/place/tests/transcripts/items.rs`.

**What it cost.** A new table operation, which can go to another place only from format 14.
