# CN13. A reset passed for the end of a body

**How it showed.** A service answered a large `POST` early, with no stated length, and reset the connection. Some calls returned the half that had come.

An independent tester (a model) suspected it, in a fix that had not been released. A test confirmed it.

**The cause.** The fix of CN10 ignored failed writes. The kernel reports a reset only once, so the next read saw a normal end.

**The fix.** The socket keeps a write's error, and gives it in place of the end of the data.

**The tests.** `an_early_response_that_a_reset_ends_does_not_pass_for_a_whole_one`, in `crates/cli/tests/cluster/responses.rs`.

**What it cost.** An early refusal is an answer only if it states its length.
