# L9. An agent could be reported as failed and also go on at its destination (also C10).

**How it showed.** After a caught `RecursionError` in `agent(f)`, or with an altered library, a hop left a launch that never ended and that
nothing could cancel. With one more frame to spare, the caller ran out of memory.

Independent reviews of places and of the commands and clients reported this bug before the round of fixes.

**Cause.** The place counted a boundary as soon as it gave out the handle, and trusted the machine to enter it. The frame that reports an
uncaught exception was itself subject to the recursion limit.

**Fix.** The place compares the machine's boundaries with its own at the end of every step, and drops the step if they differ. The machine
checks for room before it asks for a handle, and the reporting frame ignores the limit. A cancel is announced even if only servers are left,
since an altered library can make one that never asks for a call.

**Test.** In `crates/place/tests/transcripts/boundaries.rs`: `a_boundary_at_the_recursion_limit_never_harms_its_caller`,
`a_machine_whose_boundaries_are_not_those_of_its_place_fails_where_it_is` and `a_server_that_never_takes_a_call_can_be_cancelled`.

**Cost.** One pass over the frames for each step.
