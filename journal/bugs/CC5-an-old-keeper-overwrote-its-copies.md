# CC5. A keeper that went on from an old disk brought back a deleted schedule

**How it showed.** After `place accept-loss`, a deleted schedule ticked, and the tick overwrote two sound copies of the deletion.

An independent tester (a model) found it.

**The cause.** The driver acted at once, and gathered the copies a second later. Revisions follow the time of day, so the tick's was higher.

**The fix.** A new driver gathers the copies before it reads any schedule. Each route reads the copies of its schedule too, and a newer one stands.

**The tests.** `a_keeper_that_goes_on_from_an_old_disk_takes_the_newer_copies_first`, in `crates/cli/tests/cluster/schedules/keeping.rs`.

**What it cost.** If a place with copies is silent, a new driver starts 5 s late, and a node's first request waits 2 s. If all such places are silent just then, the old schedule still stands.
