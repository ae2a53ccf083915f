# D6d. After a restore from a backup, a newer `cluster.json` made `table dump` leave out a place

**How it showed.** A review of the operator's tools found it. A place was retired by mistake, and every node was restored from a backup. `status` showed the place, but `table dump` exited 0 without its rows.

**The cause.** Before a whole answer, a client has a node confirm the map. It then ignored that map if its own had a higher version, and went on with one from a history that no longer existed.

**The fix.** If the confirmed map has other places than the client's own, and does not replace it, the client asks again, because a change may still be on its way. After 30 such answers, in about 3 s,
it fails, and says to put back an older `cluster.json`. It does not take the older map itself: work that is under way names places by their numbers, which the two histories may have given to different places.
Both the command and the Python client do this.

**The test** is the case `clients:description-newer-than-a-restored-cluster`.

**What it cost.** After such a restore, the operator has to replace the clients' file before `results` or `table dump` works.
