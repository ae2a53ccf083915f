# TE8. One block's planner setting slowed later agents

**How it showed.** After `set local enable_seqscan = off`, each transaction on that connection took about 360 ms.

An independent tester (a model) found it, in a fix that had not been released.

**The cause.** The driver's inspection was planned under that setting. Its plan then seemed so costly that the server compiled it at each run.

**The fix.** The inspection runs with `jit` off. After a visible `set`, the session also closes (TE6).

**The tests.** None of its own, since it shows only as time. The tester's timing now passes.

**What it cost.** Nothing.
