# K1. `node remove` without `--force` lost confirmed rows when one disk was bad (also R2)

**How it showed.** Two replicas confirmed rows while the third was down. One of the two came back with an old disk, or with an empty one and then restarted, and the
other was silent. `node remove` of the silent node exited 0, and the rows were gone.

The project's own records admitted or suspected this bug, and an independent review of replication reported it before the round of fixes.

**The cause.** Ten seconds after the command, a restarted replica stopped waiting for the node unless its own disk looked empty. An old disk cannot be recognised,
and an emptied one stopped looking empty as soon as it had stored a term.

**The fix.** That mechanism is deleted. A replica stops waiting for a peer only when the peer is removed by force. The command counts every replica that has yet to recover
as a disk that may be bad, names the places that are at risk, and asks for `--force`.

**The tests.** `a_node_that_is_presumed_dead_is_waited_for_by_a_replica_with_an_empty_or_an_old_disk` in `crates/sim/src/membership.rs`. The simulator's operators again
remove nodes that are alive but silent. The model allows a bad disk beside a node that is presumed dead, and the old behaviour is its flaw `StopWaitingForTheDead`.

**The cost.** If a node dies and a neighbour restarts at about the same moment, removing the dead node now needs `--force`. Three tests that expected otherwise now give the flag.
One message is gone from the protocol.
