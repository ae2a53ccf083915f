# K3q. A lease that missed two of its places in an outage is lost with the third (open)

**How it showed.** A tester who read [K3n's fix](K3n-leases-at-one-place.md) found it. Two of a batch's three lease places were down for 45 s, while a `launch` sent one launch and was killed. They returned, and later the third was
declared lost. `results --wait` exited 0, although the launcher had not sent everything. No acknowledged launch was missing.

**The cause.** A lease's write waits for one copy, and the node gives the others up after a while. Copies are repaired only when the places change.

**Why it is not fixed.** A write that waited for two copies would stop every launcher whose lease places are down, which works today. A place could instead send a lease that is no longer renewed to the other two, on a timer.
That is a new protocol, and K3n's letters have already [caused a stall](K3t-frozen-behind-a-lease.md), so we did not build it among the last fixes of the round. It is the fix to try next.

**The test** is the case `clients:lease-outlasts-an-outage-and-a-loss`, which is expected to fail.
