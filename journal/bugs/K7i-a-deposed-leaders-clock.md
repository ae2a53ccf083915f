# K7i. A sleep ended early by the clock of a leader that had been deposed

**How it showed.** A review of the core found it. `sleep(10)` returned after 6.6 s, with every clock right. Both followers were paused for 4 s, and then the leader. The two elected a new leader, under which
the sleep began. They were then restarted, and the first leader came back.

**The cause.** The followers woke to readings of the steady clock that had waited in their sockets, so the new leader's clock was 3.5 s behind the old one's. That alone makes waits late, and not early. But the restarted
replicas had no reading, and took the deposed leader's, which was ahead of the clock by which the sleep had begun.

**The fix.** A reading travels with the term of the leader that it comes from, and a replica prefers one from a later term. A new leader uses its reading only if that term is no earlier than the last record's.
Otherwise it estimates the clock from the time of day, as it does when every replica has restarted.

**The test** is `no_wait_ends_early_by_the_clock_of_a_leader_that_was_deposed_before_it_began`, in `crates/sim/src/clocks.rs`. `crates/model` has no clocks.

**What it cost.** A Raft message is a byte or two longer.
