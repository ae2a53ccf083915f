# Credentials: nodes hold only hashes

## The problem

Every node held the operator's token, in a file. A removed machine could still dump every row and make tokens, and nothing recorded that (E7). Nothing expired, replacing the token failed requests until every node had restarted, and Prometheus needed it too (E8, N10).

| question | chosen | the other way |
|---|---|---|
| Where is an operator's token? | Its hash is in the map, like an owner's, with a role. | A token that `ca.key` has signed needs no map. But it could not be listed, and would outlive the growth from one node, which must end every token. |
| Who may found a cluster, which has no map yet? | `ca.key` signs the token. A signed token can found, and have itself granted. Repeating either does nothing, because a revoked hash stays in the map. | Its hash in `cluster.json`, which nodes rewrite and owners copy. |
| How does a running command survive a rotation? | Both tokens are valid until the operator revokes the old one (`--keep-old`). | Clients could read the file again after a refusal. That is a second path in two clients, and does not help `WAYPOINT_TOKEN`. |
| How are certificates replaced? | With the authority, in three steps and three rolling restarts. | New certificates from the same authority need one restart, but the old keys would stay good. Reloading without a restart was not built. |
| Where is the audit log? | In two files at each node. | A replicated log would outlast a disk, but could not record the repairs that are made while the metadata group is down. |

The client's code for waiting while only some nodes took a token is deleted.

## Wrong guesses

`token list` first showed the operator's token too. Five tests and cases that count its lines failed, as users' scripts would have. It is now left out while it is the only one, and so cannot be revoked.

`token rotate` first revoked only the token that it found in the file, so a lost one stayed valid. An independent review found that. The directory's tokens now have a label, by which it finds them.

## What remains

A running node sees the tokens of the requests that it serves, and its peers believe it. So this protects against a stolen disk, and not against a node that is taken over and left in the cluster.
