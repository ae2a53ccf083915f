# US10. `results --check --csv` passed a launch whose child had failed.

**How it showed.** It exited 0 and printed `a0,done,booked,,,,`, although the child had booked nothing.

**Found by** an independent tester (a model).

**Cause.** It counted only launches whose own status was `failed` or `held`, and the CSV showed only the error of `main`.

**Fix.** `--check` fails if any agent has, as `waypoint run` and Python's `check()` do. The CSV shows the first child's error if `main` has none, and `batches` counts such children under its table.

**Test.** `test_a_failed_child_fails_the_check_and_shows_in_the_csv` in `python/tests/test_answers.py`.

**Cost.** `--check` also fails if the program joined the child and handled its failure.
