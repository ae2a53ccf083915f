# DB4. A held caller goes on after its owner has given up.

A child caught the `Cancelled` that its handle gave it, and called `agent(take)`. That inner agent failed after a wait, and so both were held. The owner gave up with `waypoint cancel`.
The inner agent was cancelled and took nothing from the shelf. But the call returned normally, and the child put 5 units in the van.

The reference says that such an inner agent holds its caller too, and that an agent which is held then gets a second `Cancelled`. Without the earlier `cancel()`, or with a plain call, nothing is booked.

**Found by** an independent tester (a model).

**Cause,** from reading the code. The fix of [CE2](CE2-giving-up-commits-half-a-step.md) looks only at the innermost boundary (`Resident::is_given_up_by` in `place/src/agent/hold.rs`). The caller's boundary has had its `Cancelled`, so the inner agent's end raises none in it.
Release 0.4 books the 5 units too, as did the code before that fix.

Nor did `cancel()` on such a caller's handle end its hold, although the reference says that it does. The home knew only the inner agent as held, so the launch stayed held until its owner acted.

**Fix.** Whatever ends a hold applies to every agent that is held.

- When a launch's cancellation ends a hold, the callers forget their handles' `Cancelled` (`Boundary::forget_handle`), and so unwind as if they had never had it. So does an innermost agent whose cleanup waits again, which lost its second `Cancelled` at that wait. A first `Cancelled` that is still on its way through a cleanup ends its agent as before (`Run::recall_handle`).
- For `cancel()` on a caller, the home finds the held agent among its descendants, reports the failure, and cancels the agents from that one out to the caller (`LaunchMut::end_hold_of_caller`). The wakeup names the caller, and the machine marks those boundaries (`Cancellation::DueByHandle`). The announcement alone would not do: if it came late, the call would return normally.
- A caller's handler can now be held in the step that begins with its call's `Cancelled`. The hold keeps that exception, so that a retry raises it again.

**Test.** `transcripts/held_children.rs`, from `giving_up_a_caller_that_has_caught_its_cancelled_books_nothing` to `a_retry_raises_a_callers_cancelled_again`. From outside: `held_callers:give-up-a-caller` in `tests/cases/`.

**Cost.** The handle's part needs format 16, which gains `Wakeup::CallerCancelled` and `Cancellation::DueByHandle`. In a held launch, `cancel()` on an agent that does not wait at the home looks through that agent's children.
If an agent has forgotten its first `Cancelled`, and another exception ends it before the second, that is reported under its own type.

**Left.** A caller's handle ends no hold whose inner agent has failed after a `cancel()` of its own. The home cannot tell that from a hold in a cleanup, so it waits for the owner.
The cure is a field of the hold that says so, and with it a way for the step to give a second `Cancelled`. It was not built, since such a launch only stays held, and its owner can retry or cancel it.
That and the type in the last line of the cost each have a `known_issue_…` test in `held_children.rs`.
