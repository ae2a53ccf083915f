# One dead node shut out clients with an older file (TO1)

- **Found by:** an independent tester (a model).
- **How it showed:** After a node's replacement and one crash, neither client got an answer from a place that served. So it was for any client that could reach only one node.
- **Cause:** The token stayed back until two nodes of the client's own file had answered, with no limit.
- **Fix:** [A lone node gets the token after 15 s](../decisions/623-a-lone-node-is-trusted-in-the-end.md).
- **Test:** `rights:lone-node-is-trusted-in-the-end`.
- **Cost:** Each such command waits 15 s, and `status` still exits 1. A removed machine that alone answers for that long gets the token.
