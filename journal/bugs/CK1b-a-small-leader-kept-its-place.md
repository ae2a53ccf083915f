# CK1b. A small leader kept its place, and failed a large agent

**Found by** the review of the fix for [CK1](CK1-an-outage-failed-a-large-agent.md).

**How it showed.** A step needed 800 MiB, which only a follower's host could give. With no fault, the agent failed with `BudgetExceeded` after 30 s.

**Cause.** The step waited for a larger leader, but nothing asked for one.

**Fix.** A place tells its replica what host it needs. While a step waits, the leader hands the place to the replica whose node reports most memory, if that is clearly more than its own. For 30 s after a step whose budget is above the default, and while that may still be running, a healthy leader gives the place to no smaller node. No packet has changed.

**Test.** The case `mixed_hosts:large-host-follows`.

**Cost.** One election. A place that keeps running such steps stays with its large node, however busy that is. A node is compared by its own share of its host, so a large host with many nodes may pass for a small one.
