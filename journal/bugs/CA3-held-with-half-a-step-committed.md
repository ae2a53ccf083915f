# CA3. An agent is held although its failing step has committed.

`main` looped over a generator that tours depots, and travels home in a `finally`. The loop's body took 5 from a row, and then raised. With `--on-failure hold` the launch showed as `held`, at that line.
That says that the failing step was dropped, but the row was at -5. With the data mended, `retry` said "1 launch retried", and the launch was held again with the old error. So it was after `retry --code`.
Only `cancel` ends it, and the outcome then has `Cancelled` in place of the error.

The language says that an exception which has crossed a wait is final, and that a held agent closes no generator.

**Found by** an independent tester (a model).

**Cause.** The exception drops the loop's generator on its way up, and the generator's `finally` hops, which commits the step. `Machine::was_unwinding_in` (`machine/src/agent/hold.rs`) looks for the exception only among
those that frames are handling. One that waits for a dropped generator to close is not there, so it passes for new.

**Fix.** An exception also counts as on its way up if it lies among the operands of a frame for which dropped generators are being closed. It is then final, as the language says.

**Test.** `transcripts/held_children.rs`: `an_exception_that_has_waited_for_a_dropped_generator_is_final`. From outside: `held_generators:cleanup-that-hops` in `tests/cases/`. It accepts a final failure, or a hold that can be repaired. Its control is `cleanup-that-stays`.

**Cost.** None.
