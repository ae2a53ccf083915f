# The Python package

Figures are from a debug build, on 32 cores with a load of about 40 from other work. So they are rough.

## Making one place unreachable

A test wants "depot-2 is down, and the rest go on". In an ordinary cluster that cannot be had. A place stops when two of its three nodes
do, and they hold other places too. And every place is the home of some launches, so one in four would hang with it, by the hash of its id.

| | processes for 4 places | |
|---|---|---|
| A switch in the node that drops one place's packets | 1 | Pretended, and a branch on every packet in production. Not built. |
| A region of three nodes for each place | 12 | Needs twelve loopback addresses, which not every system has. Twelve nodes took 0.31 s to start. Not built. |
| One replica for each place, on a node of its own | 4 | Starts in 0.08 s (the median of 7; an ordinary cluster of three took 0.36 s). Chosen. |

The fixture edits the `cluster.json` that `init` wrote, and sets `homes` to 1. My first try only cut each list of replicas to one. It
seemed to work, and seconds later `status` showed three replicas again: the keeper fills empty seats. It never looks outside a region, so each
place now has a region of one node. `init` would refuse that map, and nodes accept it; the package's tests fail if that changes.

The node is killed and not frozen, so a client is refused at once and does not wait 2 s for a probe. The place served again 17 to 36 ms after
its node was started. The price is that `depot-0` keeps every launch's record, and that the fixture's default cluster replicates nothing.

## A client without the hash

The Rust client computes each launch's home with BLAKE3, to keep a queue for each and go straight to its leader. Python has no BLAKE3, and to
copy the rule would make it part of the API. What the queues *guarantee* is that the first line for an id wins, and that needs only that a
later line is not sent while the first is in doubt. So the Python client keeps its window by id, and sends to any node, at the cost of a
forward. What fails goes to a second lane, so a home that is down holds up no other until 65,536 launches wait. The Rust client parks more.

Likewise one request reads every home's results, on the caller's thread. When a home fails, the request is left 2 s later and made again
elsewhere, which costs a quorum read at each unfinished home every few seconds while one is down.

On 3 nodes and 16 places, 200,000 each: 26,500 launches, 181,000 results and 116,000 loaded rows a second.

## Do the fault tests bite?

Three faults were planted in turn: no `once` on writes, sending a duplicate id at once, and a cursor that does not move. Each made the fault
tests that were run against it fail. One test did not bite at first. It restarted nodes to provoke `unknown_program`, and a count of the
client's setbacks showed none: an upload is written to disk, and outlasts a restart, though `docs/api.md` said that it did not. That test
remains as one of restarts, and another empties the node's data.

## `ref(v)` has the type of `v`

A `Reference[T]` cannot say "the methods of T" in Python's types, so its calls would all be `Any`. Calls are what a reference is for. The
price is that `r.count` passes the checker as an `int`, and is a function.
