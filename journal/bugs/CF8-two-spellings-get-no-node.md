# CF8. A cluster with the zones `a` and `A` can add a node to neither

**How it showed.** An independent tester (a model) read it from the code. Release 0.4 let both spellings in.

**The cause.** `check_spelling` refused a name that differed only in its case from that of any node.

**The fix.** A spelling that the cluster already has is taken.

**The test.** `a_spelling_that_the_cluster_already_has_is_taken`, in `crates/config/src/address.rs`.

**What it cost.** Nothing.
