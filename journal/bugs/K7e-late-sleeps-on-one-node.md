# K7e. On a cluster of one node, every sleep was late by all the time for which the node had been down

**How it showed.** In the check of the promises. An agent slept for 40 s, its node was down for 12 s of them, and it woke 13 s late. Before [K7b's fix](K7b-a-lone-clock.md) it was on time.

**Cause.** A leader that had heard no other host's clock counted no outage at all.

**Fix.** Within one boot, the host's uptime is a second clock, which nobody can set. Such a leader records the boot's id and how far its steady clock is from the uptime. The next leader goes on from that, if the boot is the same.
Every other leader replaces or clears that record before its first step.

**Test.** `a_lone_node_counts_the_time_for_which_it_was_down_unless_its_host_has_rebooted`, in `crates/place/tests/transcripts/clocks.rs`.

**Cost.** One small record for each such place and boot, and a field in the data format. After a reboot, a sleep on one node is still late by the outage.

**A gap in the first fix.** The uptime can jump within one boot id: in a time namespace, or on a clone of a virtual machine. A node that was restarted under `unshare --time` ended `sleep(600)` at once.
The leader now believes the uptime or the time of day, whichever gives the shorter outage. So if the time of day has been set back, the outage may not count. The test is `a_lone_node_ends_no_sleep_early_if_only_its_uptime_has_jumped`.
