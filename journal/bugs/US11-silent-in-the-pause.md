# US11. `results --wait` did not say that the cluster was paused.

**How it showed.** It printed nothing for 45 s after a restore.

**Found by** an independent tester (a model).

**Cause.** It never asked.

**Fix.** `results --wait` and `run` name `cluster resume` after 4 s.

**Test.** `a_restored_cluster_has_the_places_as_they_were_and_none_of_the_credentials` in `crates/cli/tests/cluster/backups.rs`.

**Cost.** One request for the map in a long wait.
