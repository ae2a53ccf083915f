# K3k. In the Python client, a `PlaceLost` from the caller's own input finished the launcher's lease

**How it showed.** The input of `launch` raised `PlaceLost` half way, as it does if it is read from another batch's `results`. The lease was then written as `finished`. So a repeat that had stopped half way could overtake a launcher that had died, and a reader would end normally.

Who found it was not recorded.

**Cause.** [K3f](K3f-a-repeat-with-refused-ids.md) told refused ids from other failures by the class of the exception.

**Fix.** Refused ids are reported after the lease has been finished, and any exception before that abandons it.

**Test.** `test_a_loss_that_the_input_itself_meets_does_not_pass_for_its_end`, in `python/tests/test_client.py`.

**Cost.** None.
