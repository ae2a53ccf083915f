# CA10. New code cannot join a child that was cancelled.

`main` started a child with `agent`, cancelled it by its handle, and was then held for an error of its own. `retry --code` took a correction of one statement.
When `main` joined the child, it was held again with `MachineFault`: "a parcel cannot be opened: the image belongs to another program". Each retry gives the same. The correction should have worked, or been refused.

**Found by** an independent tester (a model).

**Cause.** The end of a cancelled inner agent is `Answer::Failed`, with a parcel of what was lent to it. The home translates only `Answer::Parcel`. `values_to_translate` (`place/src/home/holds.rs`) refuses a launch
that has a failed agent, but one that was cancelled by its handle is not counted among the failures.

**Fix.** `values_to_translate` refuses a launch in which an ended agent has left such a parcel.

**Test.** `transcripts/holds.rs`: `new_code_is_refused_if_a_cancelled_child_has_left_a_parcel_of_the_old`. From outside: `corrected_joins:inner-child` in `tests/cases/`. Its control is `spawned-child`.

**Cost.** Such a launch takes no new code, like one in which an agent has failed for good. A plain `retry` still works.
