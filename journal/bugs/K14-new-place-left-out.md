# K14. `places()` and `table dump` left out a new place, and succeeded

**How it showed.** `place add` returned while another place was cut off, and an agent there got a list without the new place. After an interrupted `place add`, a dump that could reach only the older place missed the new one's rows.

The project's own records admitted or suspected this bug, and an independent review of them confirmed it before the round of fixes.

**The cause.** `place add` waited only 2 s for each place, and a new place took writes before any other knew of it.

**The fix.** `place add` waits for every place, and names those that are silent. A new place takes no writes from clients until another place has sent it the names of closed batches, which shows that this place knows of it.
The oldest places send those by themselves, so an interrupted command does no harm. The Python client's `places()` no longer falls back on an unconfirmed list, but has any one place confirm it.

**The tests.** `a_new_place_takes_no_write_until_an_older_one_knows_of_it`, in `sim/src/regressions/old_maps.rs`, and `nodes_that_were_paused_while_a_place_was_added_include_it_in_their_first_answers`, in `cli/tests/cluster/stale_maps.rs`.

**The cost.** `place add` does not return while any place is down, although the new place serves meanwhile. A place's state has one more field.
