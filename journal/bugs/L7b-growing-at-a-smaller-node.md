# L7b. A short failover to a smaller node still failed an agent that grew there

**How it showed.** An agent with a budget of 1 GiB woke while its leader was away for 5 s, and took 450 MB. The node that had taken over could give it only 400 MB, and failed it at once. A review of the core found it.

**Cause.** The fix of [L7](L7-smaller-node.md) let an agent wait for a larger node only if its image could not be restored. Its 30 s also counted from the start of the leader's tenure, so an agent
that woke later than that did not wait at all.

**Fix.** A step waits whenever it runs out of memory on a node that gives it less than its budget. The 30 s count from that step's first attempt, and a cancellation ends them.
In a cluster of one node there is nothing to wait for.

**Test.** In `crates/place/tests/transcripts/reports.rs`: `an_agent_that_outgrows_a_new_leader_waits_for_a_larger_one`, `the_wait_for_a_larger_host_begins_when_the_agent_wakes` and
`a_cancellation_ends_the_wait_for_a_larger_host`. The case is `places:grows-after-a-failover`.

**Cost.** A leader does not know the sizes of other nodes. So if `--max-memory` is more than any node can give, an agent that runs out of memory fails 30 s later than before, and its last step runs twice.
