# UR4. `backup s3:bucket/x` writes a local folder

**How it showed.** The command said "backed up", `--verify` agreed, and the bucket was empty.

**Found by** an independent tester (a model).

**Cause.** The check for a remote address needed `://`, or a whole first name of `s3:`.

**Fix.** Every command that writes refuses a path whose first name has a colon, unless that is in a time of day, as in a name from `date -Is`. That covers `b2:x` and `me@host:x` too.

**Test.** `local_path::tests`, and `urls` in the tests of clusters.

**Cost.** A local name with another colon needs `./` in front.
