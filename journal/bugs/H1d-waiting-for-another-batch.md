# H1d. The fix of H1c stopped a launch that was only waiting for another batch to end.

**How it showed.** One owner's agent filled most of a node for 100 s. Another's, a quarter of its size, tried to travel there. It was stopped with `BudgetExceeded`, although it would have got in.

Who found it was not recorded.

**Cause.** [H1c](H1c-spread-thinly.md) blamed any waiting launch that held an eighth of the node's room, whoever held the rest.

**Fix.** Its rules no longer blame a launch, or a stuck batch, while another batch's agents hold more at the place where it waits (`place/src/leader/blame.rs`).
That still stopped it if rows, results or several smaller batches held the rest. And the rule of [H1](H1-agents-that-keep-spawning.md) stopped the eighth of ten launches that each held an eighth of a place for a minute.
So no rule now blames a launch that holds less than can be freed there without its help: rows, other batches' results, and agents that go on by themselves. Agents that wait for other agents or for room are left out of
that sum, so that it adds no deadlock, on one node or across several. A launch that could never fit is still stopped. `waypoint stuck` and `results --wait` now say when a place's nodes are short of room, and how to make some.

**Tests.** `a_large_traveller_waits_for_as_long_as_another_batch_fills_its_destination`, and the four from `a_large_traveller_waits_for_as_long_as_smaller_batches_fill_its_destination` on, in `crates/place/tests/transcripts/room.rs`.

**Cost.** Such a launch waits for as long as the others stay, even if it would have grown for ever. If they are rows or results, that is until somebody deletes or forgets them.
A launch that holds much can still be stopped if the rest is at other places, or belongs to small batches whose agents wait for messages. The answer to an inspect query has a new field.
