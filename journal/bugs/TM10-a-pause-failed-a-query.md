# TM10. A node that was paused for just over the binding's timeout failed a correct query with a large result.

**Found by** an independent tester (a model).

**Cause.** The server's timeout also runs while it waits for the node to read.

**Fix.** The driver notices its own pause, and then runs the transaction again after a timeout.

**Test.** `a_statement_does_not_time_out_because_its_node_is_paused` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** Two more timers for each statement.
