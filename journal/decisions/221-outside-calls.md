# One wait for calls that leave the cluster

**Problem.** To post to another system, a user needed an outbox table, an agent that polled it, and a relay with idempotency keys of its own.

**Decision.** A call is replicated state at the place whose resource it uses, apart from its agent. The leader makes attempts only after a commit, and marks a call before a request with an effect leaves.
`place/src/leader/outside/mod.rs` has the rules. The choices below were argued, and not timed against each other.

| question | rejected | chosen |
|---|---|---|
| Where does a call live? | In its resident. A `resource` handle calls from another place, and a new leader would have to read every resident. | In a map of its own. |
| How does a result come back? | As an input to the replica that asked. Every transfer of leadership, which the balancer makes on a healthy cluster, would then put calls in doubt. So would a failover between the answer and its commit. | As a command, which finds whoever leads. The host also reports each second that the attempt is under way, and a new leader waits until that has stopped for 4 s. The node needs no new input. |
| What does a dead service cost? | Marking and unmarking each call at each try. That writes records for ever, and each failover dooms the calls that are marked just then. | One probe for each resource, which only connects. |
| Which HTTP client? | `hyper-util`'s pooling client. At a timeout it cannot say whether the request has left. | hyper's single connections, and a pool of 40 lines. |
| What is the idempotency key? | The call's number at its place. A restored cluster would give that number to another call, which the service would then drop. | A hash of the binding's identity, the launch, the agent, its count of calls, the method and the target. The body is left out, since it may hold a time. |

A request with an effect reuses only a connection that was idle for under half a second, because a server that closes it just then would put the call in doubt.
A node that is told to stop first waits up to 5 s for such requests.

**Not done.** A frozen node may send its one request after the agent has had `InDoubt`. Only the service could refuse that.
