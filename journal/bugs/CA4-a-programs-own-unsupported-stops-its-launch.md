# CA4. A program's own `Unsupported` stops its launch.

A program defined `class Unsupported(Exception)`, and a child raised it. `main` was waiting for its owner's message, and was failed with "another agent of the launch did something that is not supported".
`send` then exited 1. With any other name for the class, `main` waits and gets the message, as the language says: a child's failure does not end its parent's `receive()`.

A program's own `Cancelled` is mistaken too. If the undo of a child that was cancelled by its handle raises that, the launch has no failure, and `results --check` exits 0.

**Found by** an independent tester (a model).

**Cause.** `LaunchMut::add_failure` (`place/src/home/launch.rs`) lists a child as silenced by the name of its error alone. `stop_if_deadlocked_by_loss` does the same for `main`.
Neither asks `is_exception`, as `Report::is_cancellation` and `may_be_stale` do. `Run::as_cancelled` (`place/src/step/cancel.rs`) also goes by the name.

**Fix.** `add_failure` takes a name for ours only if the failure is no exception, and a report that is cut to its gist stays an exception. The step compares the exception's class with the runtime's `Cancelled`, and not its name.

**Test.** `transcripts/held_children.rs`: `a_programs_own_exception_is_not_taken_for_one_of_ours`. From outside: `error_names:own-unsupported` and `own-cancelled` in `tests/cases/`. Their controls give the class another name.

**Cost.** The home's half holds only after `upgrade finalize`.
