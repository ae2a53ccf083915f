# BK9. `place add` stops a restore for ever

**How it showed.** Every later command exited 2 with "a place lacks some of its state".

**Found by** an independent tester (a model).

**Cause.** Loading ends when every place has its state from the backup, and the new place had none there.

**Fix.** While a map is loading, any edit that changes its places or raises its format waits. The check is on the edit's result, so it covers retiring too.

**Test.** `the_places_and_the_format_stay_as_they_are_until_the_backup_has_been_loaded`, in the map's `backup.rs`.

**Cost.** Those commands wait for the load.
