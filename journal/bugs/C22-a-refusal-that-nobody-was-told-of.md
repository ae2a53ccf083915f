# C22. `launch` said nothing of a refused id until its input ended

**How it showed.** CI failed in `every_promise_is_kept_while_an_operator_changes_the_cluster`, with "stuck clients". We ran the same workload and seed many times over, and it failed in 2 of 99 runs.
A `launch` was idle on a healthy cluster. Its last message was "waiting for depot-6", which had been declared lost 80 s before.

CI found it.

**Cause.** Two places were declared lost together, just after a launcher had taken its lease. That put its batch in doubt, so its first id was rightly refused. A launcher goes on with the other ids,
and reports refusals when its input ends. But the harness's script writes its second line only once the first has been acknowledged. Each waited for the other, and nothing told the script why.
Any producer that waits for answers would hang so, and one that streams all night would learn of its refusals only in the morning. The Python client did the same.

**Fix.** While its input is open, a launcher names every refused id at once: the command on standard error, and the Python client through its logger. The error at the end is as it was.
The first form of this named five at most, and none while other launches waited. A review of the fix found that.

The script was wrong too, because no launcher may acknowledge such an id, and one that exited at once would drop the ids that are not in doubt. It now goes on after an acknowledgement or a refusal.
Its limits, timing, workload and seed are unchanged. The checker accepts a refusal only after two losses, and only in a batch that began by the end of the episode after a loss. The script also fails if a launcher exits 0 after a refusal.

**Test.** `launches_that_started_at_a_lost_place_are_named_and_no_repeat_runs_again` in `crates/cli/tests/cluster/lost.rs`, and `test_a_refusal_is_logged_before_the_input_ends` in `python/tests/test_faults.py`.

**Cost.** None.
