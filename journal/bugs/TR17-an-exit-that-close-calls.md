# TR17. `cancel` cut an `__exit__` that `ExitStack.close()` had called

**Found by** an independent tester (a model), on real processes.

**How it showed.** A lease was taken, and never freed.

**Cause.** The compiler marked only the call that a `with` statement makes as a cleanup.

**Fix.** It marks a plain call of a method `__exit__` too.

**Test.** `an_exit_that_the_program_calls_early_is_a_cleanup` in `crates/place/tests/transcripts/cleanup_loops.rs`.

**Cost.** None.
