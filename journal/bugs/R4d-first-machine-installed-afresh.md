# R4d. The first machine of a cluster that grew from one answered from nothing for a moment, if it was installed afresh with its first files

**How it showed.** Until its peers dialled it again, which they do once a second, it told an HTTP client that a confirmed row did not exist.

Who found it was not recorded.

**The cause.** It took itself for a new cluster of one, and only waited for unknown peers [after a reboot](R4b-whole-first-machine-restored.md).

**The fix.** It also waits at its first start, unless its directory has `ca.key`. Nodes are added from that directory, so its `cluster.json` knows of any growth, and `cluster up` stays as quick as it was.

**The test.** `the_only_node_gives_unknown_peers_time_to_call_on_a_machine_that_was_just_installed`, in `crates/cli/tests/cluster/disks.rs`.

**The cost, and what is left.** A cluster of one that is deployed on another machine first serves 3 s later. An old copy of the operator's whole directory, key included, does not wait.
