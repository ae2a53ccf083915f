# K16b. Two `declare-lost` commands at once could give up the last places that knew the closed batches' names

**How it showed.** By reading the code. Each command checks that some other place knows the names, and two could each count on the place that the other gave up.

Who found it was not recorded.

**Cause.** The check and the edit of the map were separate steps.

**Fix.** The edit is made only if the places are still as they were at the check (`Edit::IfUnchanged`). Otherwise the check is made again.

**Test.** `of_two_edits_that_were_checked_at_the_same_time_only_one_is_made`, in `map/src/edit.rs`.

**Cost.** None that we could see.
