# K10. After one place was lost, launches vanished, `results` failed for ever, and new launches were refused

**How it showed.** Of 70 launches at the one lost place of seven, 9 got no outcome. `results` exited 1 for every batch of that time, and 35 of 200 new ids were refused.

The project's own records admitted or suspected this bug, and an independent review of them confirmed it before the round of fixes.

**Cause.** A launch's registrar could be its own home, so one loss could take both of its traces. The cluster therefore had to doubt every batch after every loss.

**Fix.** A place that is both sends a copy of the claim to a witness, and accepts the launch only once the witness has it (`place/src/state/witness.rs`). The copy goes first, so
a launch never runs while only one place knows of it. Any open place will do, and a silent one is passed over. A retirement or a loss can also bring the two traces together,
so each ends only after new copies have been delivered. The doubt now arises only if a second place is lost during a loss recovery, or if the lost place may have been the only open one.

**Tests.** In `transcripts/launches.rs`, `a_launch_is_reported_with_all_its_arguments_whichever_one_place_knew_of_it` and the three after it. The simulator and the harness no longer
accept a refused launch, a missing one, or exit status 1 from `results` after a single loss.

**Cost.** One launch in N, for N places, waits for three commits and not two, and needs some other open place to be up. ([K10b](K10b-fixture-without-a-witness.md) spares the Python fixture.) After a loss every place sends its copies again, and after
a retirement the successor does. The formats of records, packets and the map change.
