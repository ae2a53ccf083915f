# KN12. A launch of one line stood for a launcher that had died.

**How it showed.** A launcher was killed after 10 of 100 lines. After a launch of only the first line, `results --wait --check` exited 0.

**Found by** an independent tester (a model).

**Cause.** A launcher is named by its first id, and any namesake that finished replaced it.

**Fix.** Without `--as`, it is replaced only by one that has read at least as many launches. [Entry 571](../decisions/571-attempts-count-launches.md) has the design.

**Test.** `test_a_shorter_input_repeats_a_launcher_only_by_a_given_name` in `python/tests/test_answers.py`.

**Cost.** A keeper writes a record for each beat in which the launcher has read more.
