# TB4. A `cancel` that had been refused killed the next batch of that name.

**How it showed.** `cancel` raised `NoSuchBatch`, and the launch that followed ended as `Cancelled`.

**Found by** an independent tester (a model).

**Cause.** That of [TB3](TB3-a-refused-send-arrived.md).

**Fix.** The same.

**Test.** `test_the_python_client_takes_a_refusal_for_final_only_if_every_try_was_answered` in `python/tests/test_late_requests.py`. The next test there is for the command.

**Cost.** One more round trip.
