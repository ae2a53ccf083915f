# K3t. A retiring place froze while it owed a lease to a place that was down

**How it showed.** A review of [K3n's fix](K3n-leases-at-one-place.md), which caused it, found it. An idle place was down. A second retirement then never ended, and launches of other batches at healthy places waited too.

**The cause.** The retiring place had a copy of a lease for the idle one in its outbox. It froze, and so took no more launches, but hands over only once its outbox is empty.

**The fix.** It does not freeze until such letters have been delivered. The retirement still waits for the place that is down, but launches do not.

**The test** is `a_place_does_not_freeze_while_it_owes_a_lease_to_one_that_is_down`, in `crates/place/tests/transcripts/retirement.rs`.

**What it cost.** Other retirements wait behind this one. That is part of [K3u](K3u-frozen-behind-a-letter.md), which is open.
