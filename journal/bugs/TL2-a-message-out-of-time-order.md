# TL2. A long step that only sent took effect out of order

**Found by** an independent tester (a model), on real processes.

**How it showed.** A bid was sent before its deadline by `now()`, and the mailbox was empty after the deadline.

**Cause.** Only steps that wrote a row were checked against the marks.

**Fix.** Messages, calls, replies and remote writes are checked too, and finding a mailbox empty raises the mark. See [decision 700](../decisions/700-a-step-takes-effect-at-the-times-it-has-seen.md).

**Test.** `no_bid_is_sent_in_time_after_the_mailbox_was_found_empty` and the next test in `crates/place/tests/transcripts/time_order.rs`.

**Cost.** One owner's long steps that call `now()` and send run one at a time. While one runs again, that owner's timeouts and ends at the place may wait for it.
