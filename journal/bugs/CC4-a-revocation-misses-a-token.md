# CC4. `token revoke OWNER` leaves a token valid if one node's clock is fast.

**How it showed.** Each of 30 owners had a lasting token, and one that expired in 8 hours. One node of three had its clock a day ahead. `token revoke` exited 0 for each owner, and said that every node knows.
About a third of the owners could still write with the second token, also after the clock was mended. The command promises that every node refuses all of the owner's tokens, and a wrong clock is within the fault model.

**Found by** an independent tester (a model).

**Cause.** `revoke` in `crates/cli/src/command/token.rs` revokes only the tokens that `GET /v1/tokens` lists as valid, unless there are none. The node that answers puts a token that has expired by its own clock among the revoked ones. By the code, `token rotate` and `token list` miss such a token too.

**Fix.** The command revokes every token that is listed for the name, whatever any clock says. There may be thousands, so one request revokes up to 64. `token rotate` does the same for the directory's old token. `token list` still goes by the clock of the node that answers.

**Test.** `revoking_an_owner_also_revokes_the_tokens_that_one_clock_takes_for_expired`, and `taken_back:revocation-beside-a-fast-clock`.

**Cost.** Revoking a name takes one edit for each 64 of its expired tokens.
