# H1d. The fix of H1c stopped a launch that was only waiting for another batch to end.

**How it showed.** One owner's agent filled most of a node for 100 s. Another's, a quarter of its size, tried to travel there. It was stopped with `BudgetExceeded`, although it would have got in.

**Cause.** [H1c](H1c-spread-thinly.md) blamed any waiting launch that held an eighth of the node's room, whoever held the rest.

**Fix.** Its rules no longer blame a launch, or a stuck batch, while another batch's agents hold more at the place where it waits (`place/src/leader/blame.rs`).

**Test.** `a_large_traveller_waits_for_as_long_as_another_batch_fills_its_destination`, in `crates/place/tests/transcripts/room.rs`.

**Cost.** Such a launch waits for as long as the larger batch stays. A launch that holds much can still be stopped if the rest is rows or results, is divided among smaller batches, or is at other places.
