# H1j. A launch that keeps spawning away from its home waits for ever, instead of failing.

**How it showed.** In a second reading of the tests that [145](../decisions/145-senders-wait.md) changed. The test of [H1e](H1e-tiny-agents.md) had required an endless tree of tiny agents to fail with `BudgetExceeded`.
Away from the home, it now accepted either that or a wait, and looked after 60 s. After 300 s, 10,071 agents were left in one of its settings and 16,287 in the other. None was asleep, and the launch had not failed.
Four minutes after a plain `cancel`, it still had not ended. A kill ends it, and memory stays within its bound.

**Cause,** from reading the code. The home puts off letters that announce births, because it has no room for them. It sees a standstill only once it has read every letter of the machines that wait.
Unwinding does not help, because an agent that has not started still takes its first step, which spawns.

**Fix.** None of its own. Since [181](../decisions/181-room-with-a-store.md), a launch record counts against the disk, and not against its owner's memory. So the home reads those letters, sees the standstill, and fails the launch.
If the home's disk is what is full, the launch still waits, as anything does for a disk.

**Test.** `a_launch_whose_tiny_agents_keep_spawning_away_from_home_is_stopped`, in `crates/place/tests/transcripts/room.rs`.
