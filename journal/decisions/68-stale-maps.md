# 68. Final answers from an old cluster map

## The problem

Every node and client has a copy of the cluster map, and used it as if it were current. Pause the replicas of one place, run `place add`,
and resume them. For a moment those nodes do not know the new place, and they gave final answers: `Refused: unknown` to an agent that had just seen
the place in `places()`, "no such place" to `launch`, a `table dump` without the place, and a `cancel` that never reached it.
`place add` did ask every node for its version of the map, but it took a node that was silent for one that agreed.

Reading the code showed more of the same kind:

- A place's new leader could have an older map than the last one, so `places()` could shrink for an agent that never moved.
- A home sent a launch's cancellation to the places that it knew, and never again. An agent at a newer place ran on.
- `inspect`, `stuck`, `status` and `status --wait` left the new place out.
- The Rust client said "no such place" after asking any one node, or after 3 s with no node up.

`table create` was already right. It edits the map first, so a place is either in the map that the edit returns or begins with the table.

## The options

Only the last was built. The others were rejected by argument, so there are no figures for them.

1. **Ask the metadata group before every such answer.** This is simple and exact. But tours call `places()`, and `cancel` and `results` are part of
   every job. All of them would stop whenever two particular nodes are down.
2. **Make `place add` wait until every place has committed the new map.** Then one place that is down would block adding another, which is just when
   an operator may want to. It also does not help an agent that sees the place while the command is still running.
3. **Put a map version into each agent, letter, command and place.** This is the usual causal token. It touches every format and every way in which
   knowledge can pass, and one forgotten way (a table row, a loan, a handover) is a bug.
4. **Leases on the map.** They cost a request from every node to the metadata group every second or so, and make a clock bear on an answer.
5. **Hold back a packet until the receiver has the sender's map,** and confirm only negative answers.

## What was built

All knowledge passes between nodes in packets, so option 5 gives what option 3 would, in one file (`node/early.rs`) and one number in each packet.
A packet that is held is only a delayed packet, so no protocol needs a new argument. The number is the last version that changed places or tokens, and
not the map's own version. Moving replicas edits the map many times, and must not hold up traffic each time.

That rule turned out to give most of the rest:

- Any reply brings the replier's map. So "confirm the map" is a ping to the metadata group, and the map itself is sent only if it has changed.
- `place add` pings every other place, and at least one older place must answer. Whoever hears from *all* places has then heard from that one.
  So a command that goes to all places repeats itself for those that it learns of, and needs no metadata group. The same is the fallback for
  `table dump` and "no such place" when the metadata group is silent for half a second.
- A step that would be refused with `unknown` is dropped, and run again once the node has confirmed its map.

`places()` is the one compromise. If `place add` may return while a place is cut off, and `places()` there may not wait, then it can be old: no
design avoids that. We wait, for 2 s at most, only when the node knows that it has not been listening, after a start or a pause. The limit is in the guarantees.

## How we know

Each mechanism was switched off in turn, and the tests were run:

| switched off | what failed |
|---|---|
| holding packets | In the simulator, an agent's `places()` lost the new place after a hop. |
| holding steps | In the simulator, a cut-off agent was refused the new place, and a paused one did not list it. Two transcripts failed too. |
| sending cancellations again | In a transcript, the cancelled agent stayed at the new place. |

Against the binary from before the change, three of the four tests in `cluster/stale_maps.rs` fail with "there is no place". The fourth guards the
other side: that final answers still come while the metadata group is down. 150 seeds each of the simulator's membership, retirement and loss ranges pass.

## A wrong guess

We first made the Python client's `places()` wait for a confirmed map, like every other complete answer. An existing test, which freezes one node of
two, then hung. Scripts call `places()` to choose where to launch, so that made launches depend on the metadata group. It now tries for 3 s, as the Rust client does.

## What is left

- The simulator's random seeds add places, but their agents do not go there. The checks above are scripted scenarios.
- Nothing was measured at 600 nodes. There, a hop from a node that has a new map to one that does not waits until the map has spread.

## A confirmation must be able to use relays

The simulator's seeds with lasting cuts got stuck about once in 400 runs (21000808, for example). An agent waited for a
confirmation on a node whose direct link to the metadata group's leader was cut. Commands for that group were never
relayed, because their receiver checks the sender's map version. Path pings were relayed, so the route looked healthy and
no detour was chosen. A ping changes nothing and needs no such check, so it is now relayed like any other command.
