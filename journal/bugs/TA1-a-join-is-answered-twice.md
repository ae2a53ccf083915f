# TA1. A join was answered twice when its home retired.

**How it showed.** Agents got their child's result again, as the answer to their next wait.

**Found by** an independent tester (a model).

**Cause.** If thousands of verdicts filled the open record, the home handed over with joins still owed. It then answered them, and so did its successor.

**Fix.** A place that has handed over answers no join.

**Test.** `a_home_that_has_handed_over_leaves_the_joins_that_it_owed_to_its_successor` in `crates/place/tests/transcripts/attempts.rs`.

**Cost.** None.
