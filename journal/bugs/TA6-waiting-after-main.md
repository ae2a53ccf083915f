# TA6. After `Unsupported`, the other agents waited for ever if `main` had ended.

**How it showed.** A consumer waited for a producer that had been stopped, and the launch had no outcome.

**Found by** an independent tester (a model).

**Cause.** The home looked for that deadlock only while `main` lived, and only for stopped children.

**Fix.** In format 14 it also looks after `main` has ended, and counts a stopped `main`.

**Test.** `agents_that_wait_in_vain_for_one_that_met_unsupported_end_even_after_main` in `crates/place/tests/transcripts/unwinding.rs`.

**Cost.** It needs format 14.
