# LM13. A node that had fallen behind did nothing else for a minute

**Who found it.** A run of the full night, once, while its sleepers woke on a starved host.

**How it showed.** For 55 s the node gave no metrics and flushed nothing, and it grew to 2.8 GB.

We reproduced a short form. Four nodes had 600 places, and 400,000 sleepers woke at once while one node shared a single core with three busy loops. That node gave no metrics for 5.3 s.
With 150,000 sleepers and no busy loops, it missed only one request.

**The cause.** With over 32,768 inputs waiting, the node ran all its replicas as one batch on its own thread. Meanwhile packets queued, and the next round took 1,024 of them, which was a backlog again.
We read this in the code, and did not profile the stall.

**The fix.** A backlog runs in ordinary batches on the pool. The driver holds back packets and commands until it is worked off, and lets everything else pass (`HeldWork`). If no batch ends for a second, the node's thread waits for them, so that a node which hears nobody is silent too.

In the same scene the longest gap was then 1.1 s, and all the launches ended as soon. The largest node had 1,563 MiB against 1,089 before. That is one run of each, on a shared machine whose load doubled between them, so neither difference is certain.

**The test.** `work_keeps_its_order_through_a_backlog_and_the_rest_passes_it`. Half of the simulator's nodes have a backlog at 8 inputs, but it does not hold back their packets. No test of the project's own shows the stall, which is a matter of speed.

**What it cost.** One comparison for each input.
