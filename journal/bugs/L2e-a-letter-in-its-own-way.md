# L2e. A launch that returned a large result from another place never ended, and was never stopped.

**How it showed.** On three empty hosts of 1,000 MB, a launch returned 100 MB after a hop. It had no outcome, and the owner's next result of 1 MB waited behind it.

A review of the fix of [L2d](L2d-a-letter-left-no-room-for-itself.md) found it.

**Cause.** A letter stays at its source until it is read. On shared nodes it therefore took the room that its home needed to accept it. The home held nothing of that owner, and so never found the launch at fault.

**Fix.** Letters are *jammed* if their batch has been refused memory for 30 s, and the copies of letters are counted at a quarter of the memory that the nodes have in use. The home sees that from the two figures that L2d's fix gave it.
A jammed letter may use the room that large growth otherwise leaves free. If it does not fit even then, is over a sixteenth of the whole, and would not fit beside the letters alone, its launch is stopped with `BudgetExceeded`
(`place/src/leader/room.rs`). The result stays where the agent ended, like any that its home has no room for. A letter still waits if rows or other batches at its destination hold more than it does, or if other things than letters fill the nodes.

**Tests.** `a_launch_is_stopped_if_its_result_leaves_no_room_for_its_own_delivery` and `a_letter_may_use_the_room_that_large_steps_leave_if_letters_have_taken_the_rest`, in `crates/place/tests/transcripts/room.rs`.
`a_large_result_waits_for_as_long_as_other_places_hold_the_memory` checks that no more is stopped.

**Cost.** Such a launch fails, although its result is within its budget. The first form of this fix also stopped letters that would have fitted later, which is [L2g](L2g-a-letter-stopped-for-a-neighbour.md).

## L2f, which is open

Six results of 120 MB on hosts of 3,000 MB, or of 60 MB on hosts of 1,000 MB, are more than the nodes can keep. Some of those launches end, and their results fill the nodes. The others wait at
places that hold next to nothing, and the batch cannot be forgotten until it is cancelled. `stuck` says so, and `cancel` works.

The fix above does not reach them, because it is no longer letters that take the room. A leader sees only what the places that its own node leads hold, so it cannot tell its batch's results from another owner's agents, which will end.
To stop every large step that has waited for long would fail the launches that wait for those, as [H1d](H1d-waiting-for-another-batch.md) did.
The test, which is expected to fail, is `a_launch_ends_although_the_results_of_its_batch_fill_other_places_of_its_nodes`.

**Since then.** L2f is now a documented limit, since such results cannot fit, and the timers above are gone: see [145](../decisions/145-senders-wait.md).
