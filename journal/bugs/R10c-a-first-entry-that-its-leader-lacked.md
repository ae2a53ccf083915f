# R10c. A place halted with one bad disk, because its first leader had lost an entry that it had not synced

**How it showed.** In a survey with `--member-changes`. Both followers stored a new place's first entry, and its leader lost power before its own sync. One more bad disk then halted the place.

The simulator's random seeds found this bug.

**The cause.** The leader had told the others that every replica had an entry, without counting itself. So its empty log looked like an emptied disk ([R10](R10-two-empty-disks.md)).

**The fix.** A leader claims that only once it has synced an entry too.

**The test.** `a_first_leader_that_loses_its_unsynced_entries_does_not_count_as_emptied` in `crates/sim/src/regressions/old_disks.rs`.

**The cost.** None.
