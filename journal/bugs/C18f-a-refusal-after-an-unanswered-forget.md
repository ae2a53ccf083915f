# C18f. `forget` reported a refusal while an earlier try could still take effect.

**How it showed.** The node that had a `forget` was cut off. The command tried another node, and reported that the batch was still running. The batch ended, and the first node came back and freed the outcomes.

When we fixed C18c, we saw that this was left, and a review of that fix wrote a script for it.

**Cause.** A refusal says only that one try has changed nothing. Both clients took it to speak for their earlier tries too.

**Fix.** After a try that got no answer, both clients turn `still_running` and `no_such_batch` into `unavailable`, and say that the try may yet take effect. That try can still free the outcomes, once the batch has ended, but
the caller is no longer told otherwise. A client first probes the node, so that one which is down already leaves no doubt. A deadline at the node would not do, because a client gives up as soon as a connection breaks.

**Test.** The case `clients:forget-is-not-refused-while-a-try-is-in-doubt`, and `test_forget_is_refused_only_if_no_try_is_in_doubt` in `python/tests/test_client.py`.

**Cost.** Each try makes one more request. After a node fails during the call, Python's `forget` raises `Unavailable` where it raised `StillRunning`, and the command exits 1 even if there is no such batch.
