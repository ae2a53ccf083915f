# L8b. A `done` launch can lack the last lines that a lost child printed (open)

**How it showed.** By reading, and then in the simulator. A child printed while its place was cut off from its home, and that place was then declared lost. `main` caught the `PlaceLost` and returned. The launch was `done`, with the child among its failures, and without that line.

**Cause.** A home learns that letters were lost from their sender's count, or from a later letter. If the sender is lost too, there is neither, and the launch looks as if the child had been lost just before it printed.

**Why it is open.** With no replica left, the two cannot be told apart. So only failing every launch that loses a child would close it, and a program could then no longer go on without one.

**Test.** `a_launch_is_not_done_without_what_its_lost_child_had_printed`, in `crates/sim/src/regressions/salvage.rs`, is expected to fail.
