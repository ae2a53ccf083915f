# C20. Changing the operator's token failed an owner's running `launch`, and its writes (C20b)

**How it showed.** In [the check of the promises](../decisions/111-checking-the-promises.md). After the token's file was replaced and the nodes were restarted, an owner's `launch` and a write of the Python client were refused as `forbidden`.
The write might have applied before that.

**The cause.** The seals on an owner's sessions and programs were keyed by the operator's token.

**The fix.** Each owner has a random key for its seals. The node that grants its first token draws it, and the cluster map keeps it beside the tokens' hashes. Neither the API nor `cluster.json` shows that part of the map,
so whoever had the old operator's token cannot forge a seal.

An earlier fix made both clients upload a program again when its seal was refused. That could not help a session, since a write that is repeated in a new session may apply twice. It has been taken out.

**The tests.** The cases `clients:launch-outlasts-a-new-operators-token` and `clients:write-outlasts-a-new-operators-token`, and `each_owner_keeps_the_seal_key_of_its_first_token` in `map/src/access.rs`.

**The cost.** The map has 32 more bytes for each token, which changes the protocol and the data format.
