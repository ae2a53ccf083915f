# KN24. Converted states of a cluster with lost places had other byte counts.

**How it showed.** Five states that f37bc3b1 had saved differed from their conversions.

**Found by** a test, while the conversion was written.

**Cause.** The release counts a launch record only when a letter changes it. Its loss recovery adds a list of agents to each record without that, so its count is too low. The conversion counts afresh, and is right.

**Fix.** None is needed.

**Test.** `the_conversion_takes_over_none_of_the_releases_counts_of_a_home` in `crates/place/src/legacy/tests.rs` finds such counts in the release's own logs, and only after a loss. It does not read those five states.

**Cost.** None.
