# K6f. A replica that stays cut off from both others is not replaced, if the coordinator still hears its node

**This is open.** It loses nothing. The other two exclude the replica and go on serving, but the place has two copies until a link is mended or that node is removed. The nodes log `peers_unreachable`,
and `status --wait-healthy` waits. A node that the coordinator cannot hear either is [replaced](../decisions/98-replacing-a-node-that-stays-down.md) as usual.

Who found it was not recorded.

**The cause.** The map marks whole nodes as down, and any report from a node clears its mark.

**What a fix needs.** The coordinator would have to move a single slot because both other replicas name its node as long down, and keep that node from taking the slot back. The move itself works, as `node remove` shows
([K6b](K6b-moves-beside-cut-links.md)). That is a new rule for membership, and it has not been built.

**The test.** `a_replica_that_stays_cut_off_from_both_others_is_replaced`, in `crates/sim/src/regressions/stalls.rs`, is expected to fail.
