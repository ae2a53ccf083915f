# EA2. After a loss, every empty batch fails `results`.

**How it showed.** A place was declared lost. Later, `launch` made a batch from an empty input, and a tick made one from a plan that yielded no line. `results` exited 1 for both, and said that their records may have been lost with that place.
It advised repeating the launch, which changes nothing. So each night with nothing to do fails `results --check`, for as long as the cluster lives. It takes a cluster in which any place may be a home, as one without registries is. Release 0.4 has it too.

**Found by** an independent tester (a model).

**Cause.** `Losses::problem` (`api/src/lost.rs`) takes a batch with no outcome and no running launch for one that may have left no trace. It does not count the launchers, which show that the batch exists.
The API's stream of results uses it too, and the Python client has the same rule in `_report_losses`. Both fail likewise.

**Fix.** A launcher is a trace too, in the command, the API and the Python client.

**Test.** `stand_ins:empty-batch-after-a-loss` in `tests/cases/`. Its control is `empty-batch-control`.

**Cost.** Nothing.
