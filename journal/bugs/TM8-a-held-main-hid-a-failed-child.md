# TM8. The console hid a failed child while `main` was held

**How it showed.** `inspect` showed the child's `ZeroDivisionError`, and the page with the Retry button did not.

**Found by** an independent tester (a model).

**Cause.** For a launch whose only agent is a held `main`, the page drew just the outcome, which lists only held agents.

**Fix.** It adds the launch's failures.

**Test.** `test_a_held_main_hides_no_failed_child` in `tests/console/test_misleading.py`.

**Cost.** None.
