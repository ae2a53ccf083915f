# OP5b. A kill during a founding made it wait for an absent machine

**How it showed.** This was what [TS6](TS6-a-restart-before-the-founding.md) had left. With one of three machines absent, a process that restarted after its disk was named waited for that machine.

**Found by** an independent tester (a model).

**Cause.** Its blank disk might be an image from before the founding. The bookmark showed otherwise, but was consulted neither for an unused disk, nor for a replica that had stored nothing.

**Fix.** An unused disk that has reached its bookmark keeps its id, and is as fresh as in the run that drew it. A replica that the disk lists as intact stays so although it is blank.

**Test.** `a_founding_does_without_an_absent_machine_although_a_process_is_killed_in_the_middle_of_it`, in the simulator.

**Cost.** None.

**What is left.** After a reboot it still waits. Its earlier self and the absent machine may have founded the group and confirmed writes, and the third node would not know. That is [K2](K2-excluding-a-silent-replica.md).
