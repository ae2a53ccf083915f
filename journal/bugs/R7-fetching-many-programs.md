# R7 and D8. A replica never caught up if its place's programs took over a minute to fetch.

**How it showed.** An emptied node behind a slow or long link fetched the same programs again and again, and stayed `recovering`.

Independent reviews of replication and of storage reported this bug before the round of fixes.

**The cause.** A snapshot waited for one program at a time, and nothing kept those that had arrived from being freed. Modules were also asked for again while they were still crossing the link.

**The fix.** A parked item's programs are fetched 64 at a time, and are kept for as long as it is parked. The leader keeps those of a snapshot that is on its way. A module is asked for again only once it is
no longer moving (see K15).

**The tests.** `an_emptied_replica_fetches_each_of_many_programs_once_over_a_long_link` in `sim/src/regressions/code.rs`, and the cases `replication:empty-disk-behind-a-slow-link` and `disks:many-programs`.

**The cost.** A module that really was lost is asked for again after 0.6 s, where it was 0.3 s.
