# CC4. `token revoke OWNER` leaves a token valid if one node's clock is fast.

**How it showed.** Each of 30 owners had a lasting token, and one that expired in 8 hours. One node of three had its clock a day ahead. `token revoke` exited 0 for each owner, and said that every node knows.
About a third of the owners could still write with the second token, also after the clock was mended. The command promises that every node refuses all of the owner's tokens, and a wrong clock is within the fault model.

**Found by** an independent tester (a model).

**Cause.** `revoke` in `crates/cli/src/command/token.rs` revokes only the tokens that `GET /v1/tokens` lists as valid, unless there are none. The node that answers puts a token that has expired by its own clock among the revoked ones. By the code, `token rotate` and `token list` miss such a token too.

**Test.** `taken_back:revocation-beside-a-fast-clock` in `tests/cases/` fails. `taken_back:revocation-control` has right clocks, and passes.
