# KN11. A repeat with a corrected data file was acknowledged, and gave the old result.

**How it showed.** A price in a package's `prices.json` went from 2 to 3. `launch` exited 0, and the result was still 20.

**Found by** an independent tester (a model).

**Cause.** A claim's fingerprint covered only the source.

**Fix.** From format 14 on it also covers the paths and bytes of the data files, which the registrar reads from the program. An older claim still matches by its source. Limits and the order of keys still do not count: the manual says so, and producers rely on the second.

**Test.** `test_a_repeat_with_other_data_files_is_a_conflict` in `python/tests/test_answers.py`.

**Cost.** A node hashes each program's data once. A file that changes by itself inside such a package, such as a log, now makes a repeat a conflict.
