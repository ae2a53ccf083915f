# H1g. An outage of one place failed agents with `BudgetExceeded`.

**How it showed.** `main` made a parcel of 1 MB every 50 ms for another place, two of whose nodes were down for 40 s. If each parcel was a child, on hosts of 2 GB,
the whole launch was stopped. If each was a message, their receiver failed with "mailbox is full". Without the outage all 400 parcels were delivered.

A review of the core found it.

**Cause.** What the place would have taken piled up, and was held against the program. Children that were in doubt counted as their launch's own memory, and a home
went on filling a mailbox although it could not reach the receiver. Agents that waited for a remote table were stopped in the same way, after 30 s.

**Fix.** A leader notes which places have not been heard from since it probed them, and whose agents and letters wait for those (`place/src/leader/outage.rs`).
After 3 s of that, no launch of those owners is at fault at the places that its node leads, until 10 s after the outage. Their steps still wait for room, so they take no more than before.
Their agents also count as memory that will be freed, so others wait for it. That cures the case with children. The case with messages is open, as H1h.

**Tests.** `a_launch_is_not_stopped_for_what_piles_up_during_an_outage`, in `crates/place/tests/transcripts/room.rs`.
`a_launch_that_keeps_growing_is_stopped_once_an_outage_is_over` checks the bound.

**Cost.** A launch that really is at fault keeps its memory until the outage is over, if its owner waits for that place.

## The fix for mailboxes, which was undone

While a home waited for a silent place on an owner's behalf, it held back the steps and letters that would add to any mailbox of that owner which had used half of its budget.
A review of the fix found that this was worse than the bug. One agent that was bound for a dead place stalled the owner's launches that never visit that place, and the held letters
delayed still others. Senders stayed held although their receiver had emptied its mailbox, and were all released together, so a launch that had worked before failed with "mailbox is full".
One owner may run a whole night's work, so we undid it. `an_outage_holds_back_no_messages_for_a_receiver_that_does_not_wait_for_it` fails with that fix, and passes without it.

## H1h, which is open

A mailbox overflows if others go on sending to it while its agent's place is down. The same review showed that the undone fix had not cured that either, because all that had piled up
came in at once when the outage ended. In an outage of 30 s, a receiver that waited in `receive()` still failed if 400 children each sent it 1 MB, if one sender at a third place sent 20 messages a second
against a budget of 100, or if its home was the place that was down. A cure would have to hold back only the senders of a receiver that the outage keeps from its mailbox, and release only as many as fit.
We had no time to build and test that.

A place knows of an outage only if it, or another that its node leads, has something on offer to the silent place. So a home cannot tell an agent that was running or asleep
when its place went down from one that does not receive. A launch may also be stopped at a place that is led from another node
than the one whose offers wait. To cure those, places would have to ask each other, which is a new protocol, and we did not build one.

If the destination shares its nodes with several places at which large agents have piled up, they may also leave it no room for the first of them. Arrivals could be let into the room that is kept
for small steps. We did not try that, because every place would count on the same reserve.

The tests, which are expected to fail, are `an_outage_that_keeps_a_receiver_from_its_mailbox_does_not_overflow_it`, `an_outage_that_a_home_cannot_see_overflows_no_mailbox`
and `what_an_outage_has_piled_up_at_two_places_leaves_room_for_its_arrival_on_the_same_nodes`.
`a_mailbox_that_overflows_in_an_outage_fails_only_its_receiver` checks what still holds in the first: the launch ends with its result, only the receiver fails, and the home's size is bounded.

**Since then.** H1h is closed by credits: see [145](../decisions/145-senders-wait.md).
