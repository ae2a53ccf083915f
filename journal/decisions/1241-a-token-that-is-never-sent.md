# 1241. A token that is never sent (KN30, not built)

[Decision 861](861-a-node-proves-that-it-knows-the-token.md) left this open: a client with an old `cluster.json` sends an older token to a removed machine that has kept its disk, if no other node answers.
The designs below were worked out against the code. None was built, so the bug stays open.

**The client cannot tell.** A removed machine has the disk and the key that it had as a member. To a client with the old file it is a member whose peers are down, and such a node must be served, or a second operator could not repair a cluster.
So the only fix is to send it nothing that works at another node.

| option | verdict |
|---|---|
| A node gives its proof only once its map is confirmed. | The case would hold, since it runs our own binary. Whoever has the disk can compute the proof all the same, so it would fix nothing. |
| A keyed hash for each node, in place of the token. | What checks it is on the stolen disk, and makes the others too. |
| A peer signs that the lone node is a member. | It shuts out the operator of a broken cluster, so it could guard only owners' tokens. |
| Derive an Ed25519 key from the token, and name the token by the hash of the public key. | Sound, and the map is unchanged. But clients of 0.4 could use no new token. |
| The same, with the public key in the map's appendix. | Sound, and the one to build. |

That last one needs:

- the key in three edits: a grant, the founding and the second node's addition;
- a mark in the token, or the removed machine would just say that it has no key;
- a signature over the connection's certificate, since a local forwarder may lead to any node. The Rust client chooses a connection only after it has made the request, so each connection would be authenticated once instead;
- Ed25519 in the Python client, which has no dependencies.

It would guard only tokens that are made in format 16, and not `curl`, Prometheus or a browser. The machine could still read a request, and answer it falsely.
That is a new way to authenticate every request, and there was no time to test it. Replacing the tokens after a removal remains a complete remedy.
