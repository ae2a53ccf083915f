# 861. A node proves that it knows the token (KN30)

[Decision 623](623-a-lone-node-is-trusted-in-the-end.md) gave a lone node the token after 15 s. So a pause of 25 s gave a removed machine a token that was made after its removal, and every honest lone node cost each command 15 s.

A client now names its token by an id, and the node answers with a keyed hash of its own certificate, whose key is the token's hash. `crates/config/src/proof.rs` has it.
With two of three nodes killed, `status` with a second operator's token gave full details in 0.26 s, and Python's in 0.15 s (debug build, busy machine, one run each). Before, neither gave any.

| question | options, of which only the last was built |
|---|---|
| What is the proof bound to? | A TLS exporter: Python's `ssl` has none for TLS 1.3, and each connection would need its own proof. The node's name: a local forwarder may lead to any node. **The certificate:** one proof serves later connections, and the handshake is the challenge. |
| Which hash? | SHA-256 is in Python's library, but the map has only the BLAKE3 of a token, so Python needs that in any case. A package would be the client's first dependency, and has a C extension. **Sixty lines of Python,** at 1 ms for a certificate, which a test compares with the nodes' for tokens of up to five chunks. |
| Drop the roll call? | A removed machine's disk has the hashes of all older tokens, and would then get those at once, even beside living nodes. **It stays, but one answer is enough.** |
| Full SCRAM, with no token sent? | With the stored hash, a node can work out the token from the client's proof, so it would gain nothing. |

So the protection of *older* tokens is weaker than it was: a machine that still has the map gets one if no other node answers within a second, where it had to wait for 15 s. In return, replacing a token is now a complete remedy.

A proof was at first remembered for the client's life. `rights:removed-machine-gets-no-token` passed once, and then failed: an idle client sent its token to a stand-in that had only the key of a node that it had examined earlier. So each roll call now forgets the proofs.

The Rust client's roll call goes through the connections that have been proved, so a command makes one more round trip and no more handshakes. The proof does not wait for a node to confirm its map, because founding would then wait too.

**Nodes of 0.3** answer 401, and so could a removed machine. Going by the format in the client's map is not enough, because the clients at risk are those with an old file. So a token that is drawn in format 15 has another mark, and is never sent without the proof.
An older token, with an older map, goes to such a node once a second node has answered. There is no 15 s any more: a lone node of 0.3 is refused, with the reason.

**Signed tokens,** which found a cluster or replace the operator's token, are known to no node. They go without a proof, but only the directory with `ca.key` can make one, and `node remove` keeps its map current.

Python's `http.client` reopens a connection that the server has closed, without TLS. That did not matter while a connection's first request had the token. It is now switched off.
