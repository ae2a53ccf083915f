# C18i. `forget` beside a live launcher waits if a lease place is down, and later frees the batch (open)

**How it showed.** A tester who read [C18h's fix](C18h-a-refusal-that-waited.md) found it. The batch was freed once the launcher had ended and the place was back. Since [K3n](K3n-leases-at-one-place.md), added places keep leases too, so more clusters can meet it.

**The cause.** The check for a live launcher needs all three places, although one that is up shows the renewals.

**Why it is not fixed.** It was found too late for a fix to be tested. A renewal at any one place could be reason enough to refuse.

**The test** is the case `clients:forget-spares-a-launcher-whose-lease-places-are-down`, which is expected to fail.
