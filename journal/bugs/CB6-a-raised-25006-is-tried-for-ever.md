# CB6. A transaction is tried for ever if a function raises 25006

A trigger refused writes to a closed period with `raise … using errcode = '25006'`. After 80 s the statement had run 45 times, and the agent still waited. The language promises `SqlError`. What is not rolled back, such as `nextval`, happens at each run. By the code, a handler that raises a real 25006 again with `using errcode = sqlstate` does the same, and so do raised errors about encodings in a database that is not UTF-8.

**Found by** an independent tester (a model).

**Cause.** `may_be_the_drivers` in `outside/src/postgres/transaction.rs` turns the first 25006 into a conflict, to try it on a new session. `transact` in `mod.rs` notes that in its suspicions only if the conflict was not raised by a function. Otherwise it ends the attempt, and the next begins with no suspicions. `always_raises` never sees it, since it arrives as a refusal.

**Test.** `sql_errors:raised-read-only` in `tests/cases/`. Its control raises 55000. `an_error_that_the_driver_could_have_caused_reaches_the_program_if_a_function_raises_it`, in `crates/cli/tests/cluster/sessions.rs`, shows it too.

**Fix.** Only a raised error that asks for another run is left to the place's pauses. Any other is tried once more, on a new session.

**Cost.** Nothing.
