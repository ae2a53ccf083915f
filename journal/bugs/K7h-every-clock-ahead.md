# K7h. A sleep ends early if all of a place's nodes restart and all their clocks are then ahead (open)

**How it shows.** In the simulator, all three nodes restart with their clocks three days ahead, as from one bad time server. A sleep of 120 s ends after 10 s.
`docs/guarantees.md` had this as a limit. We found that it was not among the known issues, although clocks may be wrong by any amount.

**Cause.** When every replica has restarted, the leader counts the outage by the earliest time of day that it has heard of ([K7](K7-wrong-clock-after-restart.md)).
After a reboot, three clocks that are three days ahead look exactly like an outage of three days.

**What was tried.** We made every leader trust only its host's uptime, as a lone node does ([K7b](K7b-a-lone-clock.md)). That cured it. But with right clocks, waits then ended late by the outage,
which is [K7e](K7e-late-sleeps-on-one-node.md) for every cluster, and an idle place with a sleeper kept writing records. `the_time_for_which_every_node_was_down_counts_and_a_later_jump_does_not`,
`an_idle_place_does_not_keep_recording_its_clock` and nine other tests failed, so the change was not kept.

**What is left to try.** If the hosts have not rebooted, their uptimes could bound the outage at no such cost. Each replica would have to store its own, since any may lead next. That was not built.
After a reboot, the only choice is between this bug and never counting an outage.

**Test.** `no_wait_ends_early_if_every_node_restarts_and_every_clock_is_then_ahead`, in `crates/sim/src/clocks.rs`, is expected to fail.
