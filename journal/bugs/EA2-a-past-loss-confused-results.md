# EA2 and EA3. After any loss, `results` was wrong about whether a batch exists.

**How it showed.** Every empty batch exited 1, as if it might have been lost. With registries, the API gave a batch that never existed empty results and no error.

**Found by** an independent tester (a model). Release 0.4 has both.

**The cause.** Readers took only launches for a trace of the batch. And the API left every unknown batch to a stand-in's page, which is not read if the batch's registries are whole.

**The fix.** A launcher is a trace too, in the command, the API and the Python client. Whole registries decide that there is no such batch.

**The tests.** `stand_ins:empty-batch-after-a-loss` and `stand_ins:unknown-batch-after-a-loss` in `tests/cases/`.

**What it cost.** Nothing.
