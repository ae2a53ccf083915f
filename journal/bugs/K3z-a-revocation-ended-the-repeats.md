# K3z. The revocation of a dead launcher's token ended the repeats of its lease

**How it showed.** A review of [K3y's fix](K3y-a-lost-renewal-ended-the-repeats.md) found it, as one more way to meet [K3q](K3q-a-lease-with-one-copy.md). An owner's `launch` was killed while two lease places were down, and its token was revoked.
The two returned, and the third was declared lost. `results --wait` exited 0, although no node had restarted.

**The cause.** The node repeated the lease's write in the owner's name, and took `unauthorized` for a reason to stop.

**The fix.** Only the first try at each place is made in the caller's name. The node makes the repeats in its own (`repeat_write`, in `server/src/http/leases.rs`). As before, it repeats only a write that some place
has stored while the token was valid, and never the end of a lease.

**The test** is the case `clients:lease-outlasts-a-revocation-and-a-loss`.

**What it cost.** A revocation no longer frees a node of an owner's repeats, of which it makes 4,096 at most. So that those cannot keep a full place busy, each now asks it once a second, where it asked every 20 ms.
