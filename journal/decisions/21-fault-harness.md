# The fault harness

The simulator leaves out sockets, TLS, HTTP, the client and the log's files. The harness checks what a customer would see of those
too. It was written from the documents, independently of the runtime's code.

## Decisions

**No search for a linearization.** `porcupine-rs` searches, which is exponential at worst, and a partition leaves dozens of
operations open at once. An agent's write is worse: all that a client knows of its time is the launch's whole life. So every write
bumps a count and swaps a unique tag in one step, each answer names its own position, and the check is one walk of a graph. That
is exact, and covers an agent's program order across places. The price: blind writes, deletes and scans are not exercised. The
crate was not measured.

**Output is the record of effects.** An agent prints each visit in the step that makes it. So a cancelled agent, which has no result,
still accounts for each write, and output and effects check each other.

**A proxy for each direction of each pair.** It needs no root. Each node gets its own `cluster.json`, so the product has no hook for it;
but a new version of the map would replace those addresses, so membership changes are left to other tests.

## Runs

Development builds, on a busy 32-core machine. Every fault but `damage`, unless named; `stutter` came after seed 5.

| seed | nodes, places | faults struck | launches | arrivals | table calls from outside | worst doubt after healing | violations |
|---|---|---|---|---|---|---|---|
| 1 | 5, 10 | 35 | 2,412 | 13,589 | 16,357 | 311 ms | 0 |
| 2 | 3, 6 | 36 | 2,742 | 15,290 | 17,995 | 195 ms | 0 |
| 3 | 5, 10 | 27 | 2,471 | 14,059 | 17,182 | 599 ms | 0 |
| 5 | 5, 40 | 40 | 29,798 | 163,653 | 27,123 | 1,109 ms | 0 |
| 6 | 5, 10 | 24 | 3,210 | 17,343 | 25,958 | 320 ms | 0 |
| 9, disks, restarts and cuts | 3, 12 | 25 | 8,506 | 44,376 | 28,490 | 999 ms | 0 |
| 4, `damage` | 5, 10 | 1 | 361 | 2,041 | 2,423 | | **the node exits** |

With one byte of its log changed, a node said so and stopped. That is safe, but the promise is that it catches up by itself.

One cost that breaks no promise: while a node is cut off from its peers but not from clients, each new call for a place that it
used to lead goes there first, and waits 2 s. Through a 10 s partition, 40 of 261 reads did, long after the election.

## Can it fail?

Besides the 18 doctored histories of `cargo test`, five of the simulator's planted bugs were built into `waypoint`, and given one run each.

| bug | |
|---|---|
| read without a quorum | caught: `Linearizable` |
| apply a retried write twice | caught: `EffectsOnce` |
| forget a refusal | caught: `Progress`, for an agent vanished |
| drop the sender's counter | **missed** at first. Clients wait for their answers, so a partition soon holds them all, and no letter is left to overtake. With `stutter` added: `Messages`, `Output` and more |
| vote with an empty disk | **missed**. It needs a wipe just when the third replica is behind and the leader gone; that is the simulator's to find |

## A wrong guess

The first checker held that a failed agent is where its last step was, and 11 cancelled agents were not. Each was at its next stop,
inside `go`: the hop had been in doubt, was accepted, and the cancel took effect before `go` returned. The language allows that, so the
checker now allows that one other place, for an agent with stops left.
