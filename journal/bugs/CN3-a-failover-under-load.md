# CN3. Under load, a failover to a replica that lagged went unnoticed.

**How it showed.** Of 120 agents, 104 went on to commit at a replica that lacked 16 confirmed transactions. Sixteen invoice numbers were given out twice.

**Found by** an independent tester (a model).

**Cause.** An attempt carried the sum of the slots' counts as it was when the leader gave it out. Attempts that waited for a connection passed the check with that old sum, and their commits then hid the loss.

**Fix.** Attempts share a live baseline, which also names the server. Any change of server needs a fence of all the slots ([541](../decisions/541-noticing-that-a-database-went-back.md)).

**Test.** `transactions_that_wait_for_a_connection_do_not_go_on_at_a_replica_that_lagged` in `crates/cli/tests/cluster/attempts.rs`, `crates/place/tests/transcripts/identities.rs`, and the flaw `PartialFence` of the model of slots.

**Cost.** One more round trip for each transaction.
