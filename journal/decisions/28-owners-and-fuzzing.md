# Owners, and what fuzzing found

## Tokens

There was one token, and it could do anything. Owners needed tokens that can be revoked, without a round trip for each request.

| option | |
|---|---|
| Signed tokens, with nothing stored | Cannot be listed, and revoking still needs a list at every node. |
| Ask the map's keepers each time | Exact, but every request would then depend on three nodes. |
| **Hashes in the cluster map** | Checked locally. The price is that a cut-off node is out of date, so `revoke` names such nodes. |

None of these was timed: the choice rests on availability. Three things followed from "every request may be repeated":

- The client draws the secret and sends its hash, or a retry would make a second token.
- A revoked hash stays in the map, or a late copy of its grant would bring it back.
- A node whose map is behind would call a new token wrong, and a client does not retry that. So a token ends in a mark made
  with the operator's token, and a marked but unknown one gets `unavailable`.

Sessions are numbered 1, 2, 3, so one owner could have superseded another's writes or replayed its answers. Storing an owner with
each session would have taught places about owners. A seal worked out at the gateway stores nothing, and serves for programs too.

## Fuzzing

The simulator delivers a garbled copy ahead of some real packets. In the first 900 seeds, 199 runs ended in a panic.

| found | fix |
|---|---|
| 197: an unreadable record was stored and committed, and stopped the replica when it was applied | Records are decoded at the door. |
| One wrong length in a snapshot reserved all of memory: `imbl` trusts a map's length, and `postcard` checks only a list's | Such maps are read as lists. |
| A record named code that its entry did not list | Checked at the door. |
| A launch ended with no result, since its count of agents was wrong | Its owner gets a failure report. |
| A count of bytes went below zero | It saturates. |
| Over HTTP, a 401 had an `Allow` header, which `axum` adds outside a route's middleware | The guard comes before routing. |

Followers now decode each record twice. 100 ordinary seeds took 19.2 and 19.8 s of CPU before, and 19.1 and 19.8 s after (dev profile,
with other changes between the builds). It has not been measured on a real cluster.

**Not fixed.** Of the 2,000 seeds from 0 and from 2,000,000, with 109,392 readable forgeries, 68 still stop a node, all at a record that is
readable and false. Only the state at its index can show that, and by then it is committed. A checksum from the leader would empty the
fuzzer's list and stop no liar. Skipping the record would blunt the checks that catch our own bugs. So the test allows six named
stops and no other panic. Stopping one replica instead of its whole node would be the next step.

150,000 garbled HTTP requests found nothing more.
