# R4. The first node of a cluster that grew from one served alone, corrupted the others, or could not rejoin (also D13)

**How it showed.** Restored from before the growth, it confirmed writes alone. Given a later `cluster.json`, its false entries replaced true ones. Emptied or damaged, it refused to start.

Independent reviews of replication and of storage reported this bug before the round of fixes.

**The cause.** A lone replica has nobody to ask. The test for a fork was skipped for a map from `cluster.json`, and a place with a learner counted as having no other copy.

**The fix.** A lone replica that is behind its watermark halts until a peer brings a newer map. Every new map is tested for a fork, and a node that finds one restarts itself, sets its log aside and
catches up. A lone replica also takes a new history id at each start, so a fork that escapes that test halts the place and does not corrupt it. A damaged log is set aside whenever the map shows any other member.

**The tests.** `a_lone_replica_that_has_served_from_an_old_disk_does_not_bring_its_entries_to_the_others` in `crates/sim/src/regressions/grown_from_one.rs`, and
`a_founder_that_has_forgotten_all_growth_catches_up_and_keeps_its_history_from_the_others` in `crates/cli/tests/cluster/members.rs`.

**The cost, and what is left.** If the data, `cluster.json` and the watermark are all put back to before the growth, the machine is exactly what it was as a cluster of one, and it serves until a peer reaches it. [R4b](R4b-whole-first-machine-restored.md)
narrows that. What it confirmed meanwhile is in the log that it sets aside.
