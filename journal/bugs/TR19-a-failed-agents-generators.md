# TR19. An agent that an exception ended left its generators open

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `cancel`, a comprehension's generator never refunded its last order.

**Cause.** An exception keeps the generators of the frames that it has left, as a traceback does. CPython closes them when it exits. We did not, for any uncaught exception.

**What was tried.** Before an agent reported such an exception, it closed the generators that nothing else held. Another independent tester (a model) found three worse bugs in that, so it was undone:

- TV4: a generator was closed before the one that still wrote to it, and a launch ended as `done` with 0 stored instead of 12.
- TV1: under `--on-failure hold`, a cleanup that waited made the failing step commit.
- TV6: a failure was never reported if a cleanup joined a waiting child.

**Test.** The two `known_issue_a_generator_` tests in `crates/place/tests/transcripts/cleanup_loops.rs` are expected to fail.
