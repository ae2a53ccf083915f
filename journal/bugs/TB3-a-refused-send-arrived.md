# TB3. A `send` that had been refused arrived all the same.

**How it showed.** `send` raised `NoSuchLaunch`, so the script launched the agent and sent again. The agent got the message twice.

**Found by** an independent tester (a model).

**Cause.** The first try went unanswered, and its repeat was refused. The client reported that as final, and the first try arrived later.

**Fix.** A client sends a change only to a node that has just answered a probe. If a try goes unanswered all the same, a later refusal is reported as `unavailable`. [Entry 570](../decisions/570-late-requests.md) lists the routes.

**Test.** `test_the_python_client_takes_a_refusal_for_final_only_if_every_try_was_answered` in `python/tests/test_late_requests.py`. The next test there is for the command.

**Cost.** One more round trip for each message.
