# P1d. The reports on children that had returned were not held to the limit for reports

**How it showed.** By reading, and then in a unit test. If `main` was lost, [P1c](P1c-values-of-children.md) added a report for each such child, also beyond the 128 MiB that keep an outcome small enough to travel in one piece.

Who found it was not recorded.

**Cause.** They were added as the outcome was made, and not by `file_failure`.

**Fix.** They count towards that limit. The values beyond it are [leftovers](L6d-what-only-the-home-held.md).

**Test.** `the_reports_on_children_that_had_returned_stay_within_the_limit_for_reports`, in `place/src/home/launch.rs`.

**Cost.** None.
