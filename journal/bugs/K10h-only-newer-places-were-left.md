# K10h. A batch stopped being in doubt when its stand-in was lost, and only newer places were left

**How it showed.** Three places were lost together, and `results` rightly exited 1. A place was added, and the two older ones retired or were lost. `results --wait` then exited 0 with 82 of 100 outcomes.

A review of the operator's tools found it.

**Cause.** An added place was never given the list of the batches in doubt ([K10d](K10d-one-loss-long-after-two.md)). Without a list the coordinator doubts all the batches that the places report, but
they did not report those of which they were only witnesses ([K10g](K10g-a-batch-with-few-traces.md)).

**Fix.** The list travels with the names of the closed batches, which every added place and every successor is sent (`ClosedBatches::doubtful`).

**Test.** `a_batch_stays_in_doubt_when_only_places_that_were_added_since_are_left`, in `sim/src/regressions/salvage.rs`. It also checks that a newer batch is not in doubt.

**Cost.** The formats of records, states and packets change.
