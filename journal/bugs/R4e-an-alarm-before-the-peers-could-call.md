# R4e. A restored first machine logged that its places had halted, before its peers could call

**How it showed.** In the check of the promises. 30 ms after its ports opened, the node logged the error `places_halted`. A peer put it right 3.4 s later, and the other nodes had served the places throughout.
That error leads an operator to `place accept-loss --force`, which is the wrong thing to do on this machine.

**The cause.** The only node of a map halts as soon as it finds that its files were [restored](R4b-whole-first-machine-restored.md), and every halt was logged at once.

**The fix.** For its first 15 s such a node logs the warning `peers_awaited` instead. It serves nothing meanwhile, as before. `status`, the commands and the metric still show the halt at once.

**The test.** `the_only_node_halts_after_a_restore_of_all_its_files_until_the_loss_is_accepted`, in `crates/cli/tests/cluster/disks.rs`.

**The cost.** A true cluster of one logs that error 15 s later.
