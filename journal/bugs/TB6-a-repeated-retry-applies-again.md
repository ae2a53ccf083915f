# TB6: a repeated retry applies again if another came between

**Found by:** An independent tester (a model), on real processes.

**How it showed:** Two retries and a repeat of the first resumed one launch three times.

**Cause:** A launch remembered only the last request that had retried it.

**Fix:** It remembers the 1,000 before that too.

**Test:** `a_request_that_is_repeated_after_others_finds_nothing_to_retry` in `crates/place/tests/transcripts/holds.rs`.

**Cost:** About 10 bytes in the launch record for each retry. They need format 14, so the fix waits for `upgrade finalize`.
