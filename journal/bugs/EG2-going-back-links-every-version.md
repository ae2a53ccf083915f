# EG2. A node that goes back to release 0.4 is killed for memory

Three nodes of 1 GiB were upgraded from 0.4, and not finalized. They took 200 versions of a small program, each with one sleeping agent. One node then went back to 0.4, and passed 1 GiB at each of four starts.
The case uses 50 larger versions, which is quicker. With four it holds, and so it does without the fix of SS22, because the nodes then refuse the seventh.

**Found by** an independent tester (a model).

**Cause.** Since [SS22](SS22-forty-versions.md), `has_room_for_code` leaves out the linked size of most programs, whatever the cluster's format. Release 0.4 keeps every program linked.

**Test.** `tests/cases/run EG2`.
