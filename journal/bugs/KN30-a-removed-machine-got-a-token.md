# KN30. A removed machine was sent a new token.

**How it showed.** A client with an old `cluster.json` started while the living nodes were paused for 2 s. It showed its token to a stand-in with the removed node's certificate.

**Found by** an independent tester (a model).

**Cause.** Both clients took a second of silence to mean that no node had been removed, and never asked again.

**Fix.** The token stays back until two nodes have answered, and an idle client asks again ([decision 621](../decisions/621-two-nodes-must-answer.md)).

**Test.** `rights:removed-machine-gets-no-token`, with both clients, a stand-in that lies, and nodes that are paused and then killed.

**Cost.** A client that reaches only one of several nodes waits, unless it uses `operator.token` in the directory that has `ca.key`. One that has been idle for a second makes one more round of requests.
