# K10c. `results` exited 1 after one loss, if every open place that was left had been added later

**How it showed.** A cluster began with one place, got a second, and lost the first. `results` printed all five outcomes and exited 1 (`known:results-after-losing-the-only-first-place`).

Who found it was not recorded.

**Cause.** A place that is the only open one has no witness. The map did not record whether that had ever been so, or whether the place had sent its copies since, so it guessed from the order of the places.

**Fix.** The map marks a place that has been alone (`PlaceEntry::owes_copies`). Once another place is open, the coordinator has it deliver its copies, and clears the mark, provided that the places have not
changed meanwhile. `place add` does the same before it returns. Only the loss of a marked place puts the batches in doubt.

**Tests.** `a_loss_hides_launches_only_if_the_place_has_been_alone_and_has_not_sent_its_copies` in `map/src/edit.rs`, and
`a_place_that_was_alone_hides_no_launch_once_the_coordinator_has_had_it_send_its_copies` in `sim/src/regressions/salvage.rs`.

**Cost.** Adding a second open place waits for the first one's copies. The map's format changes.
