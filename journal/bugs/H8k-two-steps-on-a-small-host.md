# H8k. Two owners' long steps killed a node on a host of 1 GB

**How it showed.** Two owners each launched four agents that fill their default budget. With hosts of 1,000 MB, nodes were killed four times in 20 s. With 2,000 MB none was.
We found it, while checking the limits in `docs/guarantees.md` against the known issues.

**Cause.** [H8d](H8d-spare-threads.md)'s fix counts long steps against the host's memory, but always allowed two, so that one owner cannot hold up another.

**Fix.** A host that has no room for two runs one. In the same trial, the largest node then took 524 MB.

**Test.** `a_host_that_has_no_room_for_two_steps_runs_one`, in `crates/server/src/memory_limit.rs`.

**Cost.** On a host of under 1.93 GB, owners take turns at long steps, so one may wait until another's has used up its fuel.
