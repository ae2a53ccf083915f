# K10d. Once two places had been lost together, a later loss of their stand-in alone put every batch in doubt

**How it showed.** In the check of the promises. `results` printed all 20 outcomes of a batch that was made long after the two losses, and exited 1. Under load, new ids were refused too.

**Cause.** Only the stand-in had the list of the batches that the two losses had left in doubt. When that list was lost, the next loss recovery made it again from all the batches that existed by then.

**Fix.** Every place keeps the list, and gives it to the coordinator. If a loss hides nothing itself (`ClusterMap::inherits_hidden_launches`), only that list is in doubt afterwards. If every place that had the list has been
retired or lost, all batches are in doubt, as before. Both of the two places are now marked, so the doubt also outlives the stand-in of the one that was lost first.

**Test.** `the_loss_of_a_stand_in_leaves_in_doubt_only_the_batches_that_were_so_before`, in `sim/src/regressions/salvage.rs`.

**Cost.** After two losses, each place keeps a second copy of the names of the batches until they are forgotten. The formats of records, states and packets change.
