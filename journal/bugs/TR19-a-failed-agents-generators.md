# TR19. An agent that an exception ended left its generators open

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `cancel`, a comprehension's generator never refunded its last order.

**Cause.** An exception keeps the generators of the frames that it has left, as a traceback does. CPython closes them when it exits. We did not, for any uncaught exception.

**What was tried.** Before an agent reported such an exception, it closed the generators that nothing else held. Another independent tester (a model) found three worse bugs in that, so it was undone:

- TV4: a generator was closed before the one that still wrote to it, and a launch ended as `done` with 0 stored instead of 12.
- TV1: under `--on-failure hold`, a cleanup that waited made the failing step commit.
- TV6: a failure was never reported if a cleanup joined a waiting child.

**Fix.** The report is made as before. The host then decides on a hold (TV1). If the failure is final, the machine keeps the report in the boundary's frame, and drops the exception as the end of an `except` clause does.
The usual watch on dropped generators then closes them in CPython's order (TV4). The first attempt had closed them in the order of their addresses. If that waits and the agent is `main`, the home is told of the failure first (TV6).
It needs no new library, so stored agents of 0.2 and 0.3 get it too. It needs format 15, because an older node could not end such an agent.

**Test.** `crates/place/tests/transcripts/failed_generators.rs`.
