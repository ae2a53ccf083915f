# US9: `retry --code` splits one object into two

**Found by:** An independent tester (a model), on real processes.

**How it showed:** Sums that were added through an argument never reached the top-level dict that had been passed.

**Cause:** A reference to a top-level object whose contents had been corrected became a private copy of the old one.

**Fix:** It leads to the new object, or the launch is refused. A loop over the object goes on among the new items.

**Test:** `one_object_never_becomes_two` and `a_loop_goes_on_among_the_corrected_items` in `crates/conformance/tests/migration`.

**Cost:** Renaming an object that the agent holds, or changing its type, is refused.
