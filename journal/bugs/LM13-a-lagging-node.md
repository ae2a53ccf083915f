# LM13. A node that had fallen behind did nothing else for a minute

**Who found it.** A run of the full night, once, while its sleepers woke on a starved host.

**How it showed.** For 55 s the node gave no metrics and flushed nothing, and it grew to 2.8 GB.

We reproduced a short form. Four nodes had 600 places, and 400,000 sleepers woke at once while one node shared a single core with three busy loops. That node gave no metrics for 5.3 s.
With 150,000 sleepers and no busy loops, it missed only one request.

**The cause.** With over 32,768 inputs waiting, the node ran all its replicas as one batch on its own thread. Meanwhile packets queued, and the next round took 1,024 of them, which was a backlog again.
We read this in the code, and did not profile the stall.

**The fix.** A backlog runs in ordinary batches on the pool. The driver holds back packets and commands until it is worked off, and lets everything else pass (`HeldWork`). If no batch ends for a second, the node's thread waits for them, so that a node which hears nobody is silent too.

In the same scene the longest gap was then 1.1 s, and all the launches ended as soon. The largest node had 1,563 MiB against 1,089 before. That is one run of each, on a shared machine whose load doubled between them, so neither difference is certain.

**The same mistake elsewhere.** The node's thread also drains all its replicas before it adopts a map, and before it reports to the coordinator, which asks ten times a second while replicas move.
Each drain emptied the queues, so a node that was behind would never have seen a backlog, and would have handled a whole round of 1,024 packets on that thread. We found this by reading, and did not see it on real processes.
Now 2,048 inputs are a backlog for 10 s after any drain, so the rest go to the pool, with flushes between. The first drain may still meet 32,768 inputs.

We did not divide one replica's inputs among several runs. A replica would then act on a view that is newer than the news in its queue, such as a peer's restart. So one batch may have all the 32,768, if they are for one replica.

**The tests.** `work_keeps_its_order_through_a_backlog_and_the_rest_passes_it`, and the two in `crates/sim/src/regressions/lagging.rs`. `few_inputs_wait_while_the_cluster_changes` fails without the lower limit.
With `--backlogs`, the simulator's hosts hold back packets with the server's own code, and nearly any input is a backlog. In 700 such seeds none failed, 648 held work back, and 54 began a flush meanwhile.
No test shows the length of the stall, which is a matter of speed.

**What it cost.** One comparison for each input. While replicas move, a node takes no packets sooner than before. We did not time that.
