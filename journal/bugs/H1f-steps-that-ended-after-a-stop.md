# H1f. Children that returned large values killed their nodes, again at every start.

**How it showed.** Twenty-four launches kept spawning children that each returned 100 MB. Nodes of 3,000 MB were killed 43 times in 154 s, and `cancel` did not return.

Who found it was not recorded.

**Cause.** A step that stops its agent needs no room. But that was judged when the step ended. So once a launch was stopped, all the long steps that it had begun before were recorded, whatever their size.
Workers also went on to the next step while their results, which no account has, waited for the node's thread.

**Fix.** Only a step that began after the stop needs no room. A worker waits until the node has taken a large result (`server/src/driver.rs`). The allocator returns free pages after 2 s, and not 10. The largest node then held 1,600 MB.

**Tests.** `a_long_step_that_ends_after_a_cancel_still_needs_room`, in `crates/place/tests/transcripts/room.rs`.
`a_worker_waits_until_the_node_has_taken_a_large_step_but_not_a_small_one` is in `crates/server/src/driver.rs`. `the_allocator_returns_free_pages_after_two_seconds_even_if_the_process_is_idle`, in
`crates/cli/tests/cluster/lifetime.rs`, checks the settings that the binary's allocator reports. It does not measure memory.

**Cost.** None that we measured.
