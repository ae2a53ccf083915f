# Showing no token to a removed node (N20), and names that look alike (N17)

## Tokens

A removed machine keeps its certificate. `console` and `night` walked every node that the map had ever listed, and with an old `cluster.json` so did every command. So a token that had just been replaced went to the machine that it was replaced for.

| option | |
|---|---|
| Filter the two lists | It leaves the old file, and the next list that someone writes. The check is now in the one function that adds the token. |
| Send each node a proof that is good only there | It needs no round trip, and no honest node. But a client behind a load balancer does not know which node it will reach. And a proof that a node can check from a hash makes the hash as good as the token, unless it is a signature, which the Python client cannot make without a dependency. Not built. |
| **Ask a few nodes first, with no token** | A removal is final, so one node's word is enough. The client waits for a majority, three at most, or one second. Chosen. |

It costs one round of handshakes when a client starts. It cannot help if no living node in the old file answers within the second, as when the file lists only the removed node.
A removed machine could also call the others removed, which stops a client with an old file, but gains no token.

## Names

`Leeds` with a trailing space, CR or BOM was a second depot. Names are permanent, so such a name is now refused with its cause. Trimming and normalising was the other choice. But then every use of a name would need the same treatment, `go("Leeds ")`
included, or a script's `place add` would succeed and its launches fail. Stored names are left alone, and a clean name that looks like a stored one is refused too.
