# What a browser is given (KN27)

Only the options in bold were built.

## The authority

It must vouch for the cluster's hosts only, and `node add` may name any new host.

| option | |
|---|---|
| A second authority for the console | Whoever imports `ca.pem` out of habit is as exposed as before, and its new hosts have the same problem. |
| Limit `ca.pem`, and hand it out before each new host | Every node would have to restart first. |
| **Limit `ca.pem`, and let our own programs do without the host's name** | `node add` widens the file with the same key, for outside clients. |

Nodes and the Rust client drop the limits from their trust anchor. Python's `ssl` cannot, so each node has a second certificate without its host, which it shows to a client that asks for it by its own name.

A permitted name also permits all below it, so a host called `shop` would open a whole top-level domain. Those are excluded, unless another host is among them. Serial numbers are random, because the default
depends only on the key, and two certificates now share one.

`node add` leaves an older, unlimited authority alone: nodes of ca691e6b would enforce the limits, and refuse the next new host.

## The link

| option | |
|---|---|
| No token in the link | Everybody would paste the operator's token from a file. |
| A token that expires | Each link would edit the map, and use up one of 8,192 grants. The console is needed most when the map cannot be edited. |
| A pass that any node can compute | Its key would be on every disk, which now holds only hashes. |
| **A random pass in one node's memory** | It works once, for ten minutes. |

The buttons that move to another node are used when this one is dead, so they can get no pass. They split the token into two random halves, one in the address and one in `window.name`. A browser that clears
that name between sites asks for the token.
