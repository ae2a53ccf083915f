# R14. A machine that was restored with its memory voted with its old log

**How it showed.** n0 and n1 confirmed rows that n2 lacked. n1 was put back to a snapshot of its running machine, and while n0 was down it helped to elect n2. The rows were gone.

An independent review of replication reported this bug before the round of fixes.

**The cause.** Recovery began only when a process started.

**The fix.** Every envelope carries its sender's *age*, which rises with each batch of writes and at each start, and the highest age that the sender has seen of the receiver. A node that hears of an age that
it has not reached restarts itself before it acts on that packet. In case no neighbour can tell it, its replicas also recover again when it has been suspended for 5 s. By then its peers have excluded it anyway.

**The test.** `crates/sim/src/regressions/live_snapshots.rs`, and the model's `--snapshots`. The model has the gap in the clock, and not the ages.

**The cost, and what is left.** Up to 20 bytes in each envelope. A pause of over 5 s that breaks the node's connections counts as a restart ([R14b](R14b-a-pause-is-no-restore.md)). A restore goes unnoticed if the node's clock shows no gap, and no neighbour in reach has heard it since the snapshot. A restored leader may also send appends before it has heard from anybody.
