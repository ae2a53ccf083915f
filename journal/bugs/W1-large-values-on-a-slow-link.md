# W1. A large value holds up its place on a slow link.

**This is open.** It costs only time: about a second a megabyte at 10 Mbit/s.

**How it showed.** By reading. [Preloading](../decisions/192-wide-areas.md) covers only agents' images.

**The cause.** Arguments, results, messages and rows travel inside their entries, and entries commit in order.

**What was tried.** Nothing was built. Each kind of value would need its own point at which the leader holds it back, or preloading would have to move below the place, which then could not order its records.

**The test.** `a_place_commits_while_a_large_result_crosses_to_its_followers` in `sim/src/regressions/large_agents.rs` is expected to fail.
