# EA3. After a loss, the API says that an unknown batch has ended well.

**How it showed.** A depot was declared lost in a cluster with registries. From then on, `GET /v1/batches/B/results` gave 200 with no line and no error for a batch that had never existed, also with `wait`.
The API promises `no_such_batch`. A client with a mistyped name, or another owner's token, takes that for a batch with no failure. The command is right, because it checks for itself. Release 0.4 has it too.

**Found by** an independent tester (a model).

**Cause.** `check_exists` (`server/src/http/results.rs`) lets an unknown batch through once any place has been lost, and leaves the error to the page of a stand-in. But the registries list no home for that batch, so no stand-in is read.

**Fix.** If the batch's registries are whole, they decide that there is no such batch.

**Test.** `stand_ins:unknown-batch-after-a-loss` in `tests/cases/`. Its control is `unknown-batch-control`.

**Cost.** Nothing.
