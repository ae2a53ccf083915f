# P3. Some `PlaceLost` reports had no state at all

**How it showed.** Of 30 launches at one lost place of three, 9 were reported with `"frames": []`.

**Cause.** The launch's registrar was its home, or had retired into it, or had been replaced by it. No surviving place had the arguments.

**Fix.** The witness of [K10](K10-witnesses.md) has them, in all three cases.

**Tests.** The four on witnesses in `transcripts/launches.rs`. The harness's check `LossReports` now covers launches whose home was lost.

**Cost.** See K10.
