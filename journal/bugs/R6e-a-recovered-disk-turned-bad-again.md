# R6e. A disk that had recovered counted as bad again, and one more bad disk then halted its places

**How it showed.** Seed 2070036 of `--retirements --tellers` was stuck. A machine was installed afresh while the cluster began, and reported that it had recovered before any referee's reply had reached it.
The reply came 4 s later, just before another node's disk was emptied. Every group halted, although only one disk had been bad at a time.

The simulator's random seeds found this bug.

**The cause.** [R3c's fix](R3c-machines-installed-afresh.md) took that reply for news of a loss in every replica that was a founder, had no entries, or was recovering from an ordinary restart.

**The fix.** A node that recovers before all its referees have replied stores that, and only then reports it. A later reply then only marks its founders, so that two of them still halt their group.

**The test.** `a_disk_that_has_recovered_is_not_bad_again_when_its_node_learns_of_an_earlier_one`, in `crates/sim/src/regressions/old_disks.rs`. `crates/model` runs the rule with `--afresh`.
We also emptied one disk after another, from the first milliseconds of a cluster and beside cuts and power losses. One run in 1,500 halted before this fix, and none in 3,000 after it.

**The cost.** One more byte on the disk, and one more sync before such a node is ready.
