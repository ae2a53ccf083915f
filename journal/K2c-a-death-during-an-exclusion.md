# K2c. A node that dies while another is excluded stalls their places, although the excluded one returns.

**This is open.** It is a cost of the fix for [K2](K2-excluding-a-silent-replica.md), and did not happen before that.

**How it showed.** X was paused for 3.5 s, B was killed, and X went on. A and X were up and had never restarted, but their places had no leader until B returned.

**The cause.** A and B had excluded X, and A may listen to X again only once B has stopped vouching for A.

**Why it is not fixed.** Suppose that A did go on with X. They confirm a write, X dies, A's disk goes back to a copy from the exclusion, and A and B start. Their disks are now just what they would be if X had been
dead all along and both had restarted, which is the situation in which K2's fix must serve. Serving here would lose the write, with only one bad disk. So a place can bear one of the two stalls, but not both.
We chose this one, because it needs a lasting failure *during* another node's short pause or partition, whereas K2 needed only a restart at any time while a node was dead.

**What to do.** Start B. If B is gone for good, `node remove --force` lets A and X go on. A has every confirmed write, unless its disk is bad too.

**The tests.** The case `known:death-beside-a-paused-node` is expected to fail. So is `a_place_serves_after_a_restart_just_after_a_death` in `sim/src/regressions/stalls.rs`, which shows what is left of K2 itself.
