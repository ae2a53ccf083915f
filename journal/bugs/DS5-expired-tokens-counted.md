# DS5. An expired token still counted.

**How it showed.** The operator's last valid token could be revoked, and an owner's tables could not be changed.

**Found by** an independent tester (a model).

**Cause.** The server left out expired tokens, and the map did not.

**Fix.** Each edit of the tokens carries the time. A reader's token for an owner whose tokens have all ended now gets no tables, where it got all.

**Test.** `an_expired_token_counts_for_nothing` in `crates/cli/tests/cluster/credentials.rs`.

**Cost.** None.
