# KN7 and KN23. What cannot be known once the disks are gone.

**Found by** a review of the documented limits. Each is reproduced with real processes. They are now part of the fault model, for the reasons below, and such a step is [marked](../decisions/852-unconfirmed-states.md).

## A shown outcome turns into `PlaceLost`, or is missing (KN7)

`losses:outcome-lost-with-its-witness` destroys all six disks of a home and its witness. No disk that is left has the outcome, so nothing can bring it back. A third copy would only raise the number of disks.
On three nodes it would not even do that, because every place is on the same disks. There one surviving disk is enough, if its node is up during the loss recovery.

The recovery could wait for a node that is down. But `declare-lost` is the operator's word that it will not return, and a recovery that waits for it never ends. If it returns after all, its outcomes are added to the leftovers.
After two losses that overlap, `results` exits 1, so no reader takes the batch for whole.

## A report shows a step that never was (KN23)

In `losses:report-of-a-step-that-never-was`, a leader stores a step, the next leader takes that step again with another result, and only the first one's disk survives.
That disk is byte for byte what it would be if the step had been committed and confirmed, because a leader syncs no note of a commit. Whatever salvage does with it, it does in both histories.
It keeps the step, since dropping it would lose confirmed data in the second. The launch is reported as `PlaceLost`, and never as done.

A sync of the commit index before each reply would tell the two apart, at the cost of a second sync in every hop.

## A batch that left no trace runs again (KN23)

In `losses:batch-without-a-trace`, every place that knew the batch is lost with its disks. The cluster that is left is the same as if the batch had never been sent, and must take a new name.
Only a write at every place before the first acknowledgement would prevent it, and one place that is down would then stop all launching. The command and the clients report their launchers to three places, so for them it takes those three as well.
