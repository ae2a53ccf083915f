# KB10. A request that was never sent raises `InDoubt`

**How it showed.** A node died while it connected to a service, which can take 5 s. It was what [UE1](UE1-a-waiting-call-came-into-doubt.md) had left.

**Found by** a reviewer (a model), from the code.

**Cause.** The call was marked before its host had a connection.

**Fix.** From format 16, it is marked once it has one ([decision 1221](../decisions/1221-a-call-is-marked-when-its-host-is-ready.md)).

**Tests.** `a_request_whose_node_dies_while_it_connects_is_not_in_doubt`, in `crates/cli/tests/cluster/deadlines.rs`, and `a_call_whose_leader_dies_before_it_has_connected_is_made`, in `crates/place/tests/transcripts/services.rs`.
The transcripts' host now asks for the mark in `next_exchange`, and so does the simulator's.

**Cost.** A commit for each request that needs a new connection.
