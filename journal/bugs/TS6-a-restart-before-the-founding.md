# TS6. A founding stalled if a node had restarted before it

**How it showed.** With one of three machines absent, `status --wait` never ended.

**Found by** an independent tester (a model).

**Cause.** A founder trusts its blank disk only in the run that drew the disk's id, because the disk might be an image from before the founding.

**Fix.** A disk that has had no map draws 24 bits of its id again at each start. A map with the whole id was then made during this run. If only the other bits agree, the disk takes that id back, and is a founder that asks its peers first. A wholly new id would have made a restart in the middle of a founding look like a lost disk.

**Test.** `copied_files:restart-before-the-founding`.

**Cost.** A node that restarts after it was named, and before its groups have begun, still waits for the absent one.
