# CI21. A test of upgrades could meet a bug of release 0.3

**How it showed.** `rolling::from_format_13::old_nodes_that_start_later_are_shut_out_and_can_follow` failed once in CI, whose log is gone. A script of the same steps, by a model, put a call in doubt in 1 of 203 runs.

**The cause.** The test killed four nodes of 0.3 just after their start, while two `POST`s waited for a service that was down. Release 0.3 has [UE1](UE1-a-waiting-call-came-into-doubt.md): each new leader marks such a call before it connects.
A kill between the mark and its removal leaves the call in doubt, so it is rightly never sent, and the test waited for it in vain.

We first tried to widen that window with slow syncs and kills at random times, and met it in none of 78 runs. We then killed a node of 0.3 exactly when it connected to the service. That gave `InDoubt` in 5 runs of 5.

**The fix.** Nobody can mend 0.3, so the test was wrong. It now takes its steps twice: with four old nodes on a saved cluster that has no calls, and on the original cluster with two old nodes, which cannot lead the calls' place.
With the same kill at a connection, the second had no call in doubt in 5 runs of 5. It accepts no new outcome.

`a_node_exits_before_it_writes_anything_until_all_have_stopped` kills nodes of 0.3 beside the same calls, so it now lets them end first.
`released::an_old_cluster_raises_itself_as_its_nodes_start_one_by_one` still takes the waiting calls through a stopped upgrade.

It then passed ten times in a row, beside builds and other clusters that kept the load at about 50 on 32 cores.
