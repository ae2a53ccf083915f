# TR19. An agent that an exception ended left its generators open

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `cancel`, a comprehension's generator never refunded its last order.

**Cause.** An exception keeps the generators of the frames that it has left, as a traceback does. CPython closes them when it exits. We did not, for any uncaught exception.

**Fix.** Before an agent reports such an exception, it closes the generators that nothing else holds.

**Test.** `a_generator_that_only_a_cancelled_agents_frames_hold_is_closed` and the next test in `crates/place/tests/transcripts/cleanup_loops.rs`.

**Cost.** The report shows those generators as finished. If their cleanup waits, the failure is final, also under `--on-failure hold`.
