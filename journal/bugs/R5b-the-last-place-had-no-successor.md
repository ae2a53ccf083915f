# R5b. With two machines of three gone, `place add` and the last `declare-lost` waited for each other.

**How it showed.** An operator followed the runbook, and declared the places lost one by one. The last was refused until another had been added, and `place add` waited for ever.
The sound disk's rows and outcomes for that place could never be read.

A review of the operator's tools found it.

**Cause.** No place could be added during a loss recovery, and that recovery waited for the last place, which could not be declared lost without a successor.

**Fix.** A place may be added during a loss recovery if every open place is beyond repair. Such a recovery gets no further, and begins again, with the new place, when the
next loss is declared. A command that waits for a place that is beyond repair now says to declare it lost.

**Test.** `a_place_is_added_during_a_loss_recovery_only_if_no_open_place_can_be_repaired` in `crates/map/src/edit.rs`, `the_last_place_can_be_given_up_when_every_place_is_beyond_repair`
in `crates/sim/src/regressions/salvage.rs`, and the case `clients:last-place-is-given-up-after-two-machines`.

**Cost.** None.
