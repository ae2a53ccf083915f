# K3n. All copies of a lease could be at one place

**How it showed.** A launcher was killed. Two of the three places that kept its lease retired into the third, which was then declared lost. `results --wait` exited 0, although the launcher had not sent everything.
The same happened if a cluster had grown from one place, and that place was lost.

A review of the operator's tools found it, together with [K3m](K3m-a-retirement-dropped-leases.md).

**Cause.** A batch's name chooses three registrars for its leases, but one place may answer for all of them. Nothing replaced a copy that a retirement or a loss had taken away.

**Fix.** If the chosen registrars come to fewer than three places, the oldest other places make up the number (`lease_places`, in `place/src/directory.rs`). After a retirement, during a loss recovery, and when a place is added,
the leases that their launchers have not ended are sent to the places that now keep them (`place/src/leader/leases.rs`).

**Tests.** `a_silent_launchers_lease_is_copied_when_the_places_that_keep_it_change`, in `transcripts/retirement.rs`, and the cases `clients:lease-outlasts-retirements-and-a-loss` and `clients:lease-outlasts-the-only-first-place`.

**Cost.** One more kind of letter. In such a cluster, a read of the leases needs up to two more places. While one of those is down, a `launch` takes 1.07 s instead of 0.07 s, also in the pytest fixture. A place cannot retire while it has yet to deliver such a letter to a place that is down.

As before, a write waits for only one copy. `place retire` and `place add` do not wait for the copies either, which follow as soon as their places answer. Leases that have ended are not copied, so losses can still make a batch that never had a launch cease to exist.
