# 611. What a late or repeated try does, for every route

[570](570-late-requests.md) has the two rules: a change that can be undone names what it means, and a refusal is final only if no earlier try can act. This is the result for each route of `docs/openapi.json` that is no `GET`.
A star marks what a test tries, by holding a request back or repeating it. The rest is from reading the code.

| route | what a late try does |
|---|---|
| create or drop a table | Nothing: it names the generation.* |
| operations on a table | Nothing: `once` names the write. |
| put or delete one row | **It is a new write,** as its documents say, unless it has `If-Match` or `If-None-Match`. The clients use `once`. |
| capacity, `bind`*, `unbind`, `resource resume` | Nothing: each names a session that was opened before the first try. |
| launch | Nothing: the id is claimed. A closed launcher's is refused. |
| a launcher's report, `settle` | Nothing: facts only accumulate, and `settle` names ids and beats. |
| `close` | Nothing: it names the launchers.* |
| `send` | Nothing: the home knows its number.* |
| `cancel`, of a batch or a launch | Nothing: it is permanent, and a kill outranks it. |
| `forget` | Nothing: the name is never used again. |
| `retry` | Nothing: each home remembers that the request has ended ([LS2](../bugs/LS2-a-late-retry.md)).* |
| `accept-loss` | Nothing: it names the starts of the nodes ([LS1](../bugs/LS1-a-late-request-accepted-a-later-loss.md)).* |
| `node remove` | Nothing: it is permanent, and force accepts losses only in groups that wait for it.* |
| `retire` | Nothing: it is permanent, and a save names its revision. A late `drop_tables` can skip a save, but the nodes then keep the rows ([KN9](../bugs/KN9-rows-dropped-unseen.md)). |
| `declare-lost` | Nothing: it is permanent. |
| `node add`, `place add` | Nothing: names are not used again. |
| grant or revoke a token | Nothing: a revoked hash is never granted again. |
| `upgrade finalize` | Nothing: the format only rises. |
| founding | Nothing: the map names the disks that it is for. |
| begin, renew or end a backup | Each names its id. A late beginning starts a backup that nobody reads, and that ends after 10 s. |
| load a piece or a program of a restore | Nothing: a piece names its offset, and a place that is whole takes none. |
| finish a restore, `cluster resume` | Nothing: no route pauses a cluster again. |
| programs, sources, sessions, names | They leave something that nobody uses. |
| issue or redeem a console's pass | A pass is redeemed once.* A late issue leaves one that nobody uses, and ends the oldest if its token has 16. |
| pages of outcomes | It only reads. |

## Naming a halt

A halt has no number, and the map cannot count halts, because it may have halted itself. But a replica loses data only while its node is stopped, and each start has a random id. So the ids name the halt.

| option | why not |
|---|---|
| One hash of those ids, in `Waypoint-Generation` | The set of halted groups shrinks while the request is repeated, so the hash would change under it. |
| A field of the body | Nodes and clients of ca691e6b refuse unknown fields. |
