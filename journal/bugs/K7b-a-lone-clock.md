# K7b. On a cluster of one node, a sleep still ended early if the clock was wrong after a restart.

**How it showed.** In the simulator, a lone node restarted with its clock three days ahead, and a sleep of 120 s ended at once.

Who found it was not recorded.

**Cause.** With no other clock to compare, the leader believed its own.

**Fix.** A leader that has heard no other clock does not count the outage. So that frequent restarts cannot keep a sleep from ending, it records its steady clock
now and then while anything waits: every half second at first, and later once a minute. In larger clusters, the recorded offset could be too small by 0.1 s, which a wait lost
after a restart. While anything waits it is now right to 2 ms.

**Test.** `a_lone_node_trusts_no_clock_after_a_restart_and_its_sleeps_still_end`, in `crates/sim/src/clocks.rs`. The harness has a new check, `Clocks`: three
more clients launch agents that sleep and then time out, and no tour's clock may go back.

**Cost.** On one node, a sleep ends late by the time for which the node was down, and by up to a minute more. That is [now so only after a reboot](K7e-late-sleeps-on-one-node.md). Such a node writes a small record now and then while an agent sleeps.
