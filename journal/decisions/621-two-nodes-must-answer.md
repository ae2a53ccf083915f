# Two nodes must answer before a token is shown (KN30)

[Decision 161](161-tokens-and-removed-nodes.md) had clients ask for removals for one second, and then go on. So a pause of 2 s gave a token to a removed machine. Only the last option was built.

| option | |
|---|---|
| Wait longer | Any limit has the same flaw, and dead nodes fail at once. |
| Trust any node that answers the question | It passes the tester's script, whose stand-in says 503. But a removed machine can answer `[]`, and one that was removed while it was off honestly does. |
| Require a majority | Places on two of five nodes would serve nobody. |
| Store removals in the client's directory | That is often read-only, and it does not help the first time. |
| **Wait for a majority, three at most, or up to 5 s for each node, and then require two** | No node's word counts for itself, and any place with three replicas that serves has two nodes up. |

`status` and `node remove --force` must work with one node left, and nothing can tell that node from a removed one that lies. So in the directory that has `ca.key`, `operator.token` needs one answer.
`node remove` and `token rotate` record removals there. At first any directory's `operator.token` was excepted, but copies on other machines are the very ones that go stale.

A node that says that all the others were removed is believed, once they have failed to answer. Otherwise a cluster that has shrunk to one node would shut out every client with an older file.

An answer stands until a second after the latest response, because every response carries the map's version. So a busy client asks once.

[Decision 623](623-a-lone-node-is-trusted-in-the-end.md) later bounded the wait.
