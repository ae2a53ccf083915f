# L6d. When a launch fails or is cancelled, unread messages and the values of children that were not joined are not reported

**This bug is open.**

**How it shows.** A child returns, or sends a message. `main` then raises or is cancelled before it calls `join` or `receive`. Its state has only the child's handle. The message is counted as a dead letter, and the value is nowhere.

**Cause.** Both wait at the home, which drops them with the launch's record. They are in no agent's state, and a child that has returned has not failed, so it has no report.

**What was considered.** [P1c](P1c-values-of-children.md) reports such values if `main` is lost, and doing that after every failure is a change of one line. But `failures` would then list children that had
succeeded for every launch that raises, and owners read that list as the agents that failed. Messages have no report at all to go in. A fix needs a new part of an outcome, which `inspect --full`
shows and the home counts against its room. We have not built that.

**Test.** `what_a_child_returned_or_sent_is_kept_if_main_fails`, in `transcripts/launches.rs`, is expected to fail.
