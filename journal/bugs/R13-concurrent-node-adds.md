# R13. Two `node add` commands at once gave a node the other's certificate (also C15)

**How it showed.** Both chose the same name. One was refused, but often left its certificate, for another host, in place of the winner's.

Independent reviews of replication and of the commands and clients reported this bug before the round of fixes.

**The cause.** The certificate was replaced before the name had been won, and under no lock.

**The fix.** The commands take turns, by a lock on the credentials' directory, so each adds its own node. A certificate that exists already is replaced only after the cluster has accepted the name.

**The test.** `nodes_that_are_added_at_once_take_turns`, in `cli/tests/cluster/members.rs`.

**The cost.** None.
