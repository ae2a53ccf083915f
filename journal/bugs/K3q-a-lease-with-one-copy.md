# K3q. A lease that missed two of its places in an outage is lost with the third

**How it showed.** A review of [K3n's fix](K3n-leases-at-one-place.md) found it. Two of a batch's three lease places were down for 45 s, while a `launch` sent one launch and was killed. They returned, and later the third was
declared lost. `results --wait` exited 0, although the launcher had not sent everything. No acknowledged launch was missing.

**The cause.** A lease's write waits for one copy, and the node gave the others up after a while. Copies are repaired only when the places change.

**The fix, in part.** The node now repeats the last write of a lease that has not ended, until each of its places has it (`LeaseWrite`, in `server/src/http/leases.rs`). A newer write of that lease takes over from it.
It does so for up to 4,096 leases at a time. The cost is one waiting request for each such lease and each place that is down.

**What is left.** The node keeps that in memory, so the bug remains if it restarts before the places are back. It also stops repeating those beyond its 4,096. Two more ways in which the repeats stopped are fixed: [a revoked token](K3z-a-revocation-ended-the-repeats.md), and [short disks beside a paused place](K3o-a-write-that-was-stored-late.md). A write that waited for two copies would stop every launcher whose lease places are down, which works today. A place could instead send a lease that is no longer renewed to the other two, on a timer.
That is a new protocol, and K3n's letters have already [caused a stall](K3t-frozen-behind-a-lease.md), so we did not build it among the last fixes of the round. It is the fix to try next.

**The tests** are the cases `clients:lease-outlasts-an-outage-and-a-loss`, and for what is left `clients:lease-outlasts-its-gateway-and-a-loss`, which is expected to fail.

**Since then.** [Launchers and attempts](../decisions/155-launchers-and-attempts.md) replaced leases, which closed what was open here.
