# EG1. A restart of a large host with several nodes fails an agent

One host had 6 GiB and four nodes, of which one was the place's preferred leader. The other two had 2 GiB and one node each. That leader was stopped for 2 s, just as a step of 800 MiB was due.
The place stayed with a small host, and the agent failed with `BudgetExceeded`. It has its result in release 0.4, and if the large host has only one node.

**Found by** an independent tester (a model).

**Cause.** Since [CK1b](CK1b-a-small-leader-kept-its-place.md), `host_size::suit` gives such a place to no node with a smaller share of memory, even while the step cannot run where it is. But a step is bounded by the whole host.

**Test.** `tests/cases/run EG1`.
