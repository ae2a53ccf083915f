# K3c. After two losses, `results --wait` said that every other launch had its outcome, although it had given up on a launcher

**How it showed.** In the check of the promises. Two places had been lost together, and a `launch` was paused. `results --wait` exited 1 with only the report of the loss, and lacked the outcomes of the launches that were sent later.

**Cause.** A reader ends with one error, and the loss was looked at first.

**Fix.** The command, the HTTP stream and the Python client report an expired lease first. The next reading reports the loss.

**Test.** The end of `test_two_lost_homes_are_reported_after_the_results_that_survive`, in `python/tests/test_faults.py`.

**Cost.** None.
