# TM11. The console called a batch `done` although a child had failed

**How it showed.** `results --check` exited 1, the badge said `done`, and the list found no launch with that error.

**Found by** an independent tester (a model).

**Cause.** The console looked only at `main`. A review found a second cause: a child that was cancelled after `main` had returned was in none of the batch's counts.

**Fix.** The badges and the list count every agent, as `--check` and Python's `check()` do. From format 14, `failed_children` includes the cancelled children of launches that are done.

**Test.** `test_a_batch_is_not_done_if_a_child_has_failed` and `test_a_batch_is_not_done_if_a_child_was_cancelled_after_main_had_returned` in `tests/console/test_misleading.py`.

**Cost.** None.
