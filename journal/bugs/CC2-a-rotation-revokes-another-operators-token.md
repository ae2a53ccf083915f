# CC2. `token rotate` revokes another operator's token.

**How it showed.** The night shift had a directory of its own, with a token from `token create --role operator` as its `credentials/operator.token`. It ran `token rotate`, which exited 0. The first operator's token, in another directory, was then refused.
The manual says that the command replaces the token in the directory, and revokes the old one. Once it has rotated, a directory without `ca.key` is shut out in turn by any other directory's rotation.

**Found by** an independent tester (a model).

**Cause.** `rotate` in `crates/cli/src/command/token.rs` revokes every token with the label `operator.token`, so as to find a lost one. The first token, and every rotated one, has that label, whichever directory it is in.

**Test.** `operator_tools:rotation-spares-another-operator` in `tests/cases/` fails. `operator_tools:rotation-control` leaves out the rotation, and passes.
