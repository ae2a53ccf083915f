# OU8. Answered calls timed out in the node's queue

**How it showed.** Of 64 `POST`s with slow answers of 1 MiB, 24 raised `InDoubt`.

An independent tester (a model) found it.

**The cause.** Only eight large responses were read at once. The others waited within their own timeouts.

**The fix.** Responses share 64 MiB, which they take as their bytes arrive. Four may go on without it, so half-read ones cannot block each other for good. A wait for room is not timed.

**The tests.** `a_call_does_not_time_out_while_other_responses_fill_the_nodes_room`, in `crates/cli/tests/cluster/responses.rs`.

**What it cost.** A call can last longer than its `timeout`. The limit on memory is as it was.
