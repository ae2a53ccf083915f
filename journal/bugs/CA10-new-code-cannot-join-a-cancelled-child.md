# CA10. New code cannot join a child that was cancelled.

**Open.** `main` started a child with `agent`, cancelled it by its handle, and was then held for an error of its own. `retry --code` took a correction of one statement.
When `main` joined the child, it was held again with `MachineFault`: "a parcel cannot be opened: the image belongs to another program". Each retry gives the same. The correction should have worked, or been refused.

**Found by** an independent tester (a model).

**Cause.** The end of a cancelled inner agent is `Answer::Failed`, with a parcel of what was lent to it. The home translates only `Answer::Parcel`. `values_to_translate` (`place/src/home/holds.rs`) refuses a launch
that has a failed agent, but one that was cancelled by its handle is not counted among the failures.

**Test.** `corrected_joins:inner-child` in `tests/cases/`. Its control is `spawned-child`.
