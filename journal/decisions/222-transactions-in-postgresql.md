# 222: Transactions in PostgreSQL

## Problem

A transaction block must commit exactly once in a database that knows nothing of Raft, and the program must not see a retry. Its machine must stay in memory between statements and hold no thread.
Meanwhile its agent may be cancelled, blocked at the gate, held, or lose its leader.

## Options

| | |
|---|---|
| Run the block as a step that pauses at each statement, and replay the receipt only after a failover | Each block runs once. But the scheduler gets a kind of step that cannot be discarded, and the replay runs only in rare faults. |
| **Rehearse the block on a scratch machine, wake the agent with the receipt, and always replay** | Each block runs twice, and its image is restored twice. Steps stay pure, so cancelling, blocking and holding need almost nothing new. Recovery is the only path, so every transaction tests it. |

We rehearse. The host's driver advances the rehearsal on its own task, and moves it to a blocking thread only if it outgrows an inline step's fuel.

## Details that differ from the design

- **An epoch is a committed counter**, not (term, attempt). A restored cluster's terms begin again, whereas a counter can jump to what the database shows.
- **There are 128 slots.** A fence writes all idle ones, at each place, after each failover. The last one freed is used first, so few are ever warm.
- **`now()` is recorded in the receipt**, like a statement's answer. Deriving it from the fuel would tie receipts to one release's prices.
- **A restored database is also noticed by the sum of the counts**, which a driver reads on a new connection and otherwise every 100 ms. One slot shows a restore only if it was used since the backup.
- **A killed agent leaves its call behind** until a fence has settled it. Otherwise its commit would look like a restored cluster's.

## Checks

`waypoint-model slots` has two agents, two slots, replaced leaders and requests that arrive arbitrarily late. With two faults, as in the tests, it has 261,959 states, and with three 11,384,276. None breaks a property. Each of four broken rules is caught:
no epoch, the term as the epoch, a fence that counts for a doubt that arose while it ran, and a transaction that leaves before the open record has committed.

`cli/tests/cluster/databases.rs` compares what ten agents believe with the ledger, after a frozen leader, a killed one, a restart and a crash of the server, a power cut, and a proxy that cuts one commit in twenty.

Trying odd statements by hand found three faults, which that file now tests. `copy … to stdout` was tried for ever, and so was a block that made itself read-only after writing.
An agent that entered a block by hand and returned was rolled back in silence.

## Speed

Three nodes and the servers shared 32 cores. These are the medians and ranges of three short runs of a `quick` build, from `benches/outside.py` and `waypoint night --postgres --state 4KiB --seconds 6`.

| | a second | for one agent alone |
|---|---|---|
| `pgbench`, the same three statements, 16 connections | 11,300 (10,400–11,300) | |
| one depot, read committed, 10,000 rows | 7,030 (7,010–7,350) | 2.5 ms |
| one depot, serializable | 7,190 (6,740–7,410) | 2.9 ms |
| one row, read committed and serializable | 660 and 450 | |
| a night of 600 depots on 8 servers | 9,800 (9,000–11,300) | |
| HTTP `POST`, to a server on one Python thread | 10,200 | 1.3 ms |
| `send`, from Python | | 2.5 ms |

One depot is above its target of 3,000, but makes only 62–68% of the plain rate, and not 85%. The night misses its 15,000. Its nodes use about 1,150 µs a hop, which has not been profiled.
Serializable is as fast as read committed, so the slots cause no conflicts that matter. The design's update by `ctid` is not used, and a long report beside the agents was not timed.

## What is not done

The role that agents use owns the slots. Statements are refused by their words and, if they are unusual, by the locks that they took. A function that was made to hide such a write gets through.
Closing that needs a second role, and so a second URL in the binding.
