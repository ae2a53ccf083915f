# 542: One identity for a resource

## Problem

A resource's idempotency keys and slots depend on its identity. That changed with a restore ([OP6](../bugs/OP6-a-later-binding-changes-the-key.md)) and with an unbinding ([OU6](../bugs/OU6-unbinding-hides-a-restore.md)), so payments were repeated.

## What a restored cluster shares with its original

| | |
|---|---|
| Nothing: hash only the names of the place and the resource. | Two unrelated clusters that use one database would fence each other. |
| A new field of the cluster map. | It changes the map's format, and no existing backup has it. |
| **The upper half of the cluster's id.** | Every backup already names its cluster. Sixty-four random bits still tell the two clusters apart, and their credentials differ anyway. |

## What an unbinding keeps

With one identity, a place that forgot its counts would take its own commits for those of a restored cluster. A place that simply kept them would refuse a different database, which the guide tells users to bind in just this way.
So it keeps the counts of each former database, with a hash of its address, and the next fence decides which it has found (`leader/outside/identity.rs`). It also keeps the keys of the calls that raised `InDoubt`,
or unbinding during an outage would lead to a false alarm.

One case cannot be told from a new database: a former one that has moved to another address while it was unbound, and has also gone back to before the place's first commit.
