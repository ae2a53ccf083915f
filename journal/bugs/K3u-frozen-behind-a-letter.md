# K3u. A retiring place that owes a letter to a place that is down holds up other work

A place no longer freezes while any letter of its outbox is overdue. That also restores K3t's fix, which had gone with the leases, together with its test.

**How it showed.** An agent ended at a place while its home was down, and that place was then retired. A `launch` of another batch, at a healthy place, waited until the home was back. So it did when the retiring place owed a cancellation.

A review of [K3t's fix](K3t-frozen-behind-a-lease.md) found it, with two more forms that come of that fix. While a retirement waits to deliver a lease, other retirements wait too. And if its successor goes down meanwhile, the place still freezes afterwards.

**Cause.** A place freezes without looking at any letters but leases, and hands over only once its outbox is empty. It looks for leases only after the map has given it the turn to hand over, and its successor has been asked whether it is up.

**What is fixed.** A place does not freeze while it owes anything to a place that is silent. It says so in its `Occupancy`, so the coordinator does not give it the turn, and other places can retire meanwhile.

A place may still go down between that check and the end of the handover. Once a letter is 10 s late, the frozen place therefore tells the coordinator, which gives the attempt up in the map, and the place thaws. The wait doubles with each attempt, so a letter that is only slow gets through in the end.

**Test.** `a_place_does_not_freeze_while_it_owes_an_agents_end_to_a_home_that_is_down`, in `crates/place/tests/transcripts/retirement.rs`, and the last test of that file.
