# H1f. Children that returned large values killed their nodes, again at every start.

**How it showed.** Twenty-four launches kept spawning children that each returned 100 MB. Nodes of 3,000 MB were killed 43 times in 154 s, and `cancel` did not return.

Who found it was not recorded.

**Cause.** A step that stops its agent needs no room. But that was judged when the step ended. So once a launch was stopped, all the long steps that it had begun before were recorded, whatever their size.
Workers also went on to the next step while their results, which no account has, waited for the node's thread.

**Fix.** Only a step that began after the stop needs no room. A worker waits until the node has taken a large result (`server/src/driver.rs`). The largest node then held 1,600 MB.

**Test.** `a_long_step_that_ends_after_a_cancel_still_needs_room`, in `crates/place/tests/transcripts/room.rs`. The worker's wait has no test of its own.

**Cost.** None that we measured.
