# K3y. A renewal that no place stored ended the repeats of one that was stored

**How it showed.** A review of [K3w's fix](K3w-a-late-write-undid-a-repeat.md), which caused it, found it. All three lease places were down when a launcher died. After the one with the lease was lost, `results --wait` exited 0.

**The cause.** A newer write took over from an older one at once, although it was itself repeated only once stored.

**The fix.** It takes over only when some place has stored it. That costs nothing.

**The test** is the case `clients:lease-outlasts-an-outage-of-all-its-places`.
