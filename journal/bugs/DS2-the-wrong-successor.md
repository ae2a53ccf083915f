# DS2. With regions, `place retire` checked one successor and handed over to another.

**How it showed.** A retirement waited for a region that was down, and had no part in it.

**Found by** an independent tester (a model).

**Cause.** The handover went to a place in the same region, but the coordinator asked the next place in the list whether it was up and had room.

**Fix.** All of them use `heir_of`.

**Test.** `old_disks:retirement-beside-a-lost-region`.

**Cost.** None.
