# DS5. An expired token still counted.

**How it showed.** The operator's last valid token could be revoked, and an owner's tables could not be changed.

**Found by** an independent tester (a model).

**Cause.** The server left out expired tokens, and the map did not.

**Fix.** Each edit of the tokens carries the time. A reader's token used to get all tables if its owner's tokens had all been revoked, and must now name them. My first fix gave it none, which then blocked the owner's renewal (TH5, found by an independent tester, a model).

**Test.** `an_expired_token_counts_for_nothing` in `crates/cli/tests/cluster/credentials.rs`.

**Cost.** None.
