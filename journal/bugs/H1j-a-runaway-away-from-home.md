# H1j. A launch that keeps spawning away from its home waits for ever, instead of failing.

**How it showed.** In a second reading of the tests that [145](../decisions/145-senders-wait.md) changed. The test of [H1e](H1e-tiny-agents.md) had required an endless tree of tiny agents to fail with `BudgetExceeded`.
Away from the home, it now accepted either that or a wait, and looked after 60 s. After 300 s, 10,071 agents were left in one of its settings and 16,287 in the other. None was asleep, and the launch had not failed.
Four minutes after a plain `cancel`, it still had not ended. A kill ends it, and memory stays within its bound.

**Cause,** from reading the code. The home puts off letters that announce births, because it has no room for them. It sees a standstill only once it has read every letter of the machines that wait.
Unwinding does not help, because an agent that has not started still takes its first step, which spawns.

**Still open.** A letter that waits for room must count towards a standstill. Failing the launch after some time would not do: that is how an outage failed correct programs ([H1g](H1g-an-outage-failed-agents.md)).

**Test.** `a_launch_whose_tiny_agents_keep_spawning_away_from_home_is_stopped`, in `crates/place/tests/transcripts/room.rs`, is expected to fail. The two tests before it check the bound and the kill.
