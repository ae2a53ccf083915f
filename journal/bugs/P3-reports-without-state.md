# P3. Some `PlaceLost` reports had no state at all

**How it showed.** Of 30 launches at one lost place of three, 9 were reported with `"frames": []`.

The independent check of the promises found this bug before the round of fixes.

**Cause.** The launch's registrar was its home, or had retired into it, or had been replaced by it. No surviving place had the arguments.

**Fix.** The witness of [K10](K10-witnesses.md) has them, in all three cases.

**Tests.** `a_launch_is_reported_with_all_its_arguments_whichever_one_place_knew_of_it` and the three tests of witnesses after it, in `transcripts/launches.rs`. The harness's check `LossReports` now covers launches whose home was lost.

**Cost.** See K10.
