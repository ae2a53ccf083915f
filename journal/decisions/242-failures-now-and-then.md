# 242. Failures that come only now and then

## A hop that ended 10.5 s after a healing

CI's `harness-4` failed once in three runs. One node had died, and two had restarted. Three nodes were left, and they had to rebuild the dead one's replicas.

| in its history | |
|---|---|
| Until 3 s after the healing | Places waited for the dead node. The forced removal, given 6 s earlier, took effect only then. |
| From then until 10.5 s | Everything was slow, also at places that had a leader. The median read took 2.0 s, and one node took both others for silent. |
| Throughout the run | The median read took 135 ms. In a later run with the same load, on a less busy machine, it took 13 ms. |

We repeated those faults and that load, and read each thread's `schedstat`. The nodes and the harness used 7 to 10 cores, where CI sets aside 1.5.
With no shortage of CPU, doubt lasted 4.3 s, and the nodes sat idle for 3 of them, until the operator forced the removal. At a load average of about 60 it lasted 6.4 and 7.7 s.

So the likely cause is K2's wait, added to a shortage of CPU. [Bookmarks](190-bookmarks.md) remove the wait. We did not reproduce more than 10 s, so this is not proven.
The harness keeps its limit, its load and its share of the machine.

With bookmarks, two runs still took 11 and 23 s, while other work held the load average at 350. Every place was slow then. In the next run of CI, the worst of 55 healings took 5.8 s.

## A retirement that never ended

Two runs of the harness gave up on `place retire` after 90 s. The fix for K3u put a handover off while any letter was half a second old, and a saturated registrar always has one.
We found that by reading. The limit is now 3 s, and both runs passed afterwards, though under less load.

## Others

| failure | what we found |
|---|---|
| `writes_apply_once_while_their_node_freezes_and_dies` hung for 120 s. | We ran it in a loop until one hung, about one in 80, and asked that cluster for its status. Two nodes had begun to serve a new cluster, and one was paused before it had answered the third. 3834cd46 fixes that. |
| `replication:first-node-restored*` timed out once. | 32 runs on two shared cores all held. The report is older than a255b264, which fixed how such a node treats the operator's token. |
| `known:removal-beside-an-empty-disk` stalled once, at a load average of 110. | 36 more runs held. It left no logs, so a failing case now prints those of its nodes. |
| `what_a_caller_holds_goes_to_no_other_place` counted one extra MiB, at a load average of 300. | It assumes that nothing fails. With nodes paused in turn for 0.2 s, 6 of 6 runs passed. With 0.9 s, which is past the failure timeout, 3 of 6 failed, one by an extra MiB. The test is unchanged. |
