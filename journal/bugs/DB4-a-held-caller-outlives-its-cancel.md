# DB4. A held caller goes on after its owner has given up.

A child caught the `Cancelled` that its handle gave it, and called `agent(take)`. That inner agent failed after a wait, and so both were held. The owner gave up with `waypoint cancel`.
The inner agent was cancelled and took nothing from the shelf. But the call returned normally, and the child put 5 units in the van.

The reference says that such an inner agent holds its caller too, and that an agent which is held then gets a second `Cancelled`. Without the earlier `cancel()`, or with a plain call, nothing is booked.

**Found by** an independent tester (a model).

**Cause,** from reading the code. The fix of [CE2](CE2-giving-up-commits-half-a-step.md) looks only at the innermost boundary (`Resident::is_given_up_by` in `place/src/agent/hold.rs`). The caller's boundary has had its `Cancelled`, so the inner agent's end raises none in it.
Release 0.4 books the 5 units too, as did the code before that fix.

Nor does `cancel()` on such a caller's handle end its hold, although the reference says that it does. The launch stays held until its owner acts.

**Test.** `held_callers:give-up-a-caller` in `tests/cases/`. It is open.
