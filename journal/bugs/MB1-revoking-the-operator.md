# MB1. `token revoke operator` revoked the caller's token, and left the other valid.

**How it showed.** It exited 2, and the operator was locked out.

**Found by** an independent tester (a model).

**Cause.** The caller's token was the oldest, so it went first, and the other requests were refused.

**Fix.** A revocation by name leaves out the command's own token, and says so.

**Test.** `revoking_the_operators_tokens_by_name_spares_the_callers` in `crates/cli/tests/cluster/credentials.rs`.

**Cost.** None.
