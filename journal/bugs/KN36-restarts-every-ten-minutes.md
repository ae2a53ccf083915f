# KN36. An owner could restart a node every ten minutes.

**How it showed.** It follows from the design: a step that escapes its budget restarts its node, which then isolated the owner's steps for ten minutes.

**Found by** a review.

**Cause.** The node forgot the owner when that time was over.

**Fix.** Partial. Each restart now makes the isolation twelve times as long, so an owner gets four restarts in ten days instead of 1,440. The first restart remains, because a hung thread cannot be stopped, and trying every step in a child process would cost a fork for each. We did not isolate for good, since a wrong suspicion would then slow an innocent owner until an operator came.

**Test.** `an_owner_that_tries_every_minute_restarts_a_node_four_times_in_ten_days`. The tests in `crates/cli/tests/cluster/backstop.rs` show the first restart.

**Cost.** An owner that meets such a bug twice is slow for two hours.
