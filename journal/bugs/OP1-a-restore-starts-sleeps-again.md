# OP1. A restore started an idle place's sleeps and timeouts again.

**How it showed.** A `sleep(40)` that was backed up after 35 s lasted 76 s.

**Found by** an independent tester (a model).

**Cause.** The copy had the clock of the place's last record, and no restored node can know more than that.

**Fix.** The record of the cut also has the clock.

**Test.** `the_cut_of_an_idle_place_has_the_time_that_its_sleepers_have_slept` in `crates/place/tests/transcripts/backups.rs`.

**Cost.** A few bytes for each backup. A backup that ca691e6b cut still lacks the time.
