# K2c. A node that dies while another is excluded stalls their places, although the excluded one returns.

**Three machines cannot close this.** With a fourth, [arbiters](../decisions/1240-arbiters.md) now do. It is a cost of the fix for [K2](K2-excluding-a-silent-replica.md), and did not happen before that.

**How it showed.** X was paused for 3.5 s, B was killed, and X went on. A and X were up and had never restarted, but their places had no leader until B returned.
It also showed if B died just after X had come back from a restart and had recovered.

[The independent check of the promises](../decisions/111-checking-the-promises.md) found this bug.

**The cause.** A and B had excluded X, and A may listen to X again only once B has stopped vouching for A.

**What is fixed.** X could finish its recovery before it was readmitted, and its questions even made the requests for that void, so that they were repeated after a pause.
A and B now answer X only once they have readmitted it. And `status` counts a replica that is readmitting a peer as recovering, so `--wait-healthy` waits for it after a pause too.
So the exclusion of a node that has restarted costs nothing: that node needs B's answer in any case. `status` also names the node that a place waits for, and says what to do.

A node that answered `status` while it was still excluded passed for healthy too, unless it needed a snapshot. That happens if another node reaches it and its two peers do not. Its leader now reports it as behind.
The tests are `a_leader_reports_an_excluded_replica_as_behind_although_it_lacks_no_entry` and `a_node_may_die_as_soon_as_the_statuses_show_that_a_paused_one_is_readmitted`.

After a cut, the readmission also waited for TCP, for up to two seconds. [K2e](K2e-readmission-waited-for-tcp.md) fixes that.

**Why the rest is not.** Suppose that A did go on with X. They confirm a write, X dies, A's disk goes back to a copy from the exclusion, and A and B start. They are now in just the state that they
would be in if X had been dead all along and both had restarted, in which K2's fix must serve. Serving here would lose the write, with only one bad disk. That A and X had not restarted
when they went on does not help, because A's disk goes bad afterwards. Nor can A tell a B that is dead from one that is cut off and still vouches. The test
`two_replicas_cannot_tell_that_one_of_them_has_served_with_the_excluded_one` in `crates/model` plays both histories, and compares the states.

So from the moment that X falls silent, a place bears either a restart beside it or a death before its return, and never both. We tried or weighed these:

- **Waiting 4 s before excluding a silent node.** We built this. It only moves the border: K2's window grows by as much as this one shrinks, and two tests that restart a node 5 s after a fault failed.
  With a crash every few minutes, a restart is the likelier second fault, so we took it out again.
- **A mark outside A's data,** like the watermark. A machine that is restored whole loses that too.
- **A fourth node as a witness.** Its disk may be bad too, since it is not one of the place's. If it trusts only its memory, a power cut brings K2 back.
- **The metadata group as a witness.** A would have the map record that B's word no longer counts, and then go on with X. We did not build or model it, for these reasons:
  - It does nothing in a cluster of three, or wherever two of the three nodes also hold the map. The metadata group has then made the same exclusion, and is stalled by the same death.
    Nothing can witness for that group itself, so the stall would remain for every edit of the map and every repair.
  - A's old disk does not show that it has gone on with X. So *every* restart that relies on an ally would first need a current read of the map, and an old map would lose a write.
    K2's fix would then fail wherever the metadata group is stalled or cut off, as it is for a region on its own. Today a restart needs only the place's own nodes.
  - It is a second protocol, and not a small change. Each pact would need a number that an old disk cannot use again, and B must be fenced although it may be alive and cut off.

**What to do.** Start B. If B is gone for good, `node remove --force` lets A and X go on. A has every confirmed write, unless its disk is bad too.

**The tests.** `a_replica_does_not_recover_before_it_has_been_readmitted` in `replica/tests/exclusion.rs` shows the fix. The case `known:death-beside-a-paused-node`, and
`a_place_serves_when_a_node_dies_at_the_end_of_a_long_pause_of_another` in `sim/src/regressions/stalls.rs`, are expected to fail.
So is `a_group_goes_on_without_any_one_node_during_an_exclusion` in `crates/model`.

The operators of the fault tests still have to force some removals, but fewer. The simulator's do so only if a group has been without a quorum for 20 s after the storm, with all its other members up, because
one of them has yet to recover or has the dead node as its ally. They never do for a group that had excluded the dead node, and a run in which they do fails at its end. The harness's forces one only while every other node is up, and then only if
a node that shares a group with the dead one is recovering, or a group has no leader after an earlier fault that may have caused an exclusion.

An ally whose disk hangs stalls the place too, as `a_place_serves_when_a_disk_hangs_at_the_end_of_a_long_pause_of_another_node` shows. One seed hung it 26 ms after another disk had come back.
No check of the simulator excuses these stalls. [Entry 114](../decisions/114-how-the-fault-tests-differ.md) says how many seeds meet them.

**The cost.** The recovery of a node that was excluded takes one more round trip and sync. A node's status has one more number.
