# CC2. `token rotate` revokes another operator's token.

**How it showed.** The night shift had a directory of its own, with a token from `token create --role operator` as its `credentials/operator.token`. It ran `token rotate`, which exited 0. The first operator's token, in another directory, was then refused.
The manual says that the command replaces the token in the directory, and revokes the old one. Once it has rotated, a directory without `ca.key` is shut out in turn by any other directory's rotation.

**Found by** an independent tester (a model).

**Cause.** `rotate` in `crates/cli/src/command/token.rs` revokes every token with the label `operator.token`, so as to find a lost one. The first token, and every rotated one, has that label, whichever directory it is in.

**Fix.** Each directory's tokens share a label of their own, which names the start of its first token's hash. So a repeated rotation still finds what an interrupted one has left. The new token keeps the old one's owner.

**Test.** `two_operators_rotate_only_their_own_tokens`, and `operator_tools:rotation-spares-another-operator`.

**Cost.** A second directory's rotation takes two more edits of the map.
