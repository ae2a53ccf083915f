# TF4. Two remote loops side by side read row by row

**How it showed.** `zip` of two remote `items()` of 2,000 rows took 8.4 s, against 0.03 s in ca691e6b.

An independent tester (a model) found it, before any release had it.

**The cause.** Every wait dropped every page, and reading a remote page is a wait.

**The fix.** A loop carries the other remote pages across that wait: see [decision 521](../decisions/521-pages-that-no-program-sees.md).

**The tests.** `crates/place/tests/transcripts/items.rs`.

**What it cost.** Such a page does not show what other agents wrote during that wait.
