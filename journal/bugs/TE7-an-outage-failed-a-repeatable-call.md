# TE7. A short outage failed a repeatable call

**How it showed.** For 25 s a service sent its head and dropped the connection. A `GET` raised `ValueError`.

An independent tester (a model) found it, in a fix that had not been released.

**The cause.** The fix of CN10 assumed that faults do not cut a response at the same byte 12 times.

**The fix.** Only an invalid response counts. One that ends before its stated end is asked for again without limit.

**The tests.** `a_response_that_is_cut_short_is_asked_for_however_often_that_happens`, in `crates/cli/tests/cluster/responses.rs`.

**What it cost.** A service that always states too great a length is asked without end. `stuck` shows the error.
