# C19. After a node was removed, no revocation was ever confirmed

**How it showed.** `token revoke` named the removed node as unconfirmed for ever, and `token revoke OWNER` could not be repeated.

An independent review of the commands and clients reported this bug before the round of fixes.

**The cause.** Removed nodes were counted, and a revoked token no longer recorded its owner.

**The fix.** Removed nodes are left out. The map keeps the owner's name with a revoked token, `GET /v1/tokens` lists those under `revoked`, and the command revokes them again to learn how far the change has spread.

**The test.** `a_revocation_can_be_repeated_and_does_not_wait_for_a_removed_node`, in `cli/tests/cluster/tokens.rs`.

**The cost.** The map's format has one more field for each token.
