# L8b. A `done` launch can lack the last lines that a lost child printed, but now says so

**How it showed.** By reading, and then in the simulator. A child printed while its place was cut off from its home, and that place was then declared lost. `main` caught the `PlaceLost` and returned. The launch was `done`, with the child among its failures, and without that line.
The line was dropped even if a replica of the place survived.

Who found it was not recorded.

**Cause.** A home learns that letters were lost from their sender's count, or from a later letter. If the sender is lost too, there is neither, and the launch looks as if the child had been lost just before it printed.

**Fix.** With no replica left, the two cannot be told apart, so nothing can bring the line back or show that there was one. To fail every launch that loses a child would discard sound results. So the outcome no longer
claims that its output is whole. It has `output_incomplete` if any agent was lost, or if output was dropped for its size. `results` counts such outcomes on standard error, and `run` and `inspect` say so.
If a replica survives, the lines and messages that it had yet to deliver become [leftovers](L6d-what-only-the-home-held.md) of the launch.

**Tests.** `a_launch_that_is_done_without_what_its_lost_child_had_printed_says_so`, in `crates/sim/src/regressions/salvage.rs`. The test after it asks for a failure or for the line, and is still expected to fail, because a flag is neither.
`what_a_lost_child_had_yet_to_deliver_is_kept_and_the_output_is_not_called_whole`, in `transcripts/leftovers.rs`.

**Cost.** The status is still `done`, so a reader that needs every line must look at the new field. It is also set if the lost child had printed nothing.

**Since then.** The rest cannot be fixed, and the guarantees state it: see [146](../decisions/146-causal-stamps.md).
