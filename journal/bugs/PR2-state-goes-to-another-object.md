# PR2, US6: `retry --code` gives one object's state to another

**Found by:** An independent tester (a model), on real processes.

**How it showed:** NET amounts were reported as VAT after two keys had changed places.

**Cause:** Items, values and lambdas were paired by position, and an object took the first candidate that the walk met.

**Fix:** They are paired by name, key or contents, and only if there is one candidate. See [decision 550](../decisions/550-pairing-old-and-new.md).

**Test:** `what_was_added_to_one_object_stays_in_it` and `lambdas_that_are_edited_and_reordered_are_not_confused` in `crates/conformance/tests/migration`.

**Cost:** An agent that holds an item of a top-level list is refused if the correction changes more of that item than its numbers.
