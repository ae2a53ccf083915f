# KN30b. A removed machine is sent an older token

**This is open.** It is what [decision 861](../decisions/861-a-node-proves-that-it-knows-the-token.md) left.

**How it shows.** A machine that was removed with its disk is the only one that a client with an old `cluster.json` can reach. It proves that it knows the token's hash, and is sent the token.

**Found by** an independent tester (a model).

**Cause.** Nothing tells it from a member that is cut off, which the client must be able to use. And whatever a member can check with a hash, the removed machine can replay.

**What would fix it.** The client would never send the token, but a signature for one node, by a key that follows from the token. That needs the public keys in the map, a third mark, and signatures in the Python client, which has no dependencies.
The signature would have to name the connection's certificate, since a forwarder may lead to any node. Tokens that exist already would stay exposed until they were replaced. None of this has been built.

**Test.** `rights:removed-machine-gets-no-older-token` is expected to fail.
