# BK8. A history that spans `finalize` lacks visits, and says that it is complete

**How it showed.** Of 8 visits it showed 6, with none left out and `complete: true`.

**Found by** an independent tester (a model).

**Cause.** The trail of format 14 has no entry for a hop to the same place.

**Fix.** A history whose first visit has no time comes from such a trail, and is not complete.

**Test.** `rolling::from_its_launches`.

**Cost.** The console draws no bar for the last visit of such a launch.
