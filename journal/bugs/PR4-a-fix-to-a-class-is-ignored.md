# PR4, US8: `retry --code` ignores a fix to a class that has a counter

**Found by:** An independent tester (a model), on real processes.

**How it showed:** A new override and a corrected constant had no effect. Nor had a new `singledispatch` handler or a logger's new level.

**Cause:** The agent's copy of a changed object replaced the whole of the new one.

**Fix:** Classes, dicts and sets are merged by key, from the old build, the agent's copy and the new build. A conflict is refused. The library's caches are emptied.

**Test:** `a_class_with_a_counter_takes_the_whole_correction` and `the_librarys_caches_and_registries_hide_no_correction` in `crates/conformance/tests/migration`.

**Cost:** A new first value for something that the agent has changed is refused, where it was ignored.
