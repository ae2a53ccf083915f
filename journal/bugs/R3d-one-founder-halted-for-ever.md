# R3d. A replica halted for ever if its disk alone was emptied while its group was being founded

**How it showed.** Seed 104015020 of `--full-disks --lasting-cuts --planned-stops --frenzy --inspection` was stuck. One replica had halted as `BegunAgain`, although both its peers were on their first disks.

The simulator's random seeds found this bug.

**The cause.** [R3c's fix](R3c-machines-installed-afresh.md) halted every founder that learned of an earlier disk of its node. But that disk may have been emptied before the group had any entry.

**The fix.** A replica halts only if its recovery finds two founders that have learned so. It then tells its peers, so that the one that learned first halts too. The group stops serving when it did before,
because one halted replica never stopped the other two. The rule is in `find_halt`, so the third replica gives the same reason. It used to advise `accept-loss`, which did nothing.

**The test.** `a_group_halts_only_once_two_of_its_founders_have_learned_of_earlier_disks`, in `crates/node/src/replica/tests/provenance.rs`. `one_machine_that_is_installed_afresh_while_the_cluster_begins_halts_nothing`,
in `crates/sim/src/regressions/reinstalls.rs`, draws the moments at random. Without the fix, one of its first 3,000 seeds failed.

**The cost.** None.
