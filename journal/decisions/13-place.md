# 13. The place: one record a hop, and a leader that runs ahead

These were decided by argument, before there was a cluster to measure. Where a number is given, it says where it came from.

## The problem

The busiest depot takes about 7% of all hops: 2,800 a second at the customer's peak. Each visit reads what the one before it
wrote. A quorum commit takes milliseconds. So a leader that waits for one step to commit before it runs the next is too slow by
an order of magnitude, and one that does not wait must never let out what might be undone.

## Running ahead

| option | cost |
|---|---|
| Wait for each commit | A few hundred steps a second at a place. |
| Replicate inputs, and run agents at every replica | Three times the CPU, and every replica must have the code and agree on it to the last bit, across upgrades. |
| One state, and an undo log for when the leader is deposed | Every change needs an inverse, and the inverses run only in failovers, where they are least tested. |
| **Two states at the leader: committed, and speculative** | Each change is applied twice there. Being deposed is dropping a struct. |

We took the last. It also gave the rule "nothing leaves before it is committed" a shape that is hard to break by accident:
the transmitter is only ever handed the committed state, and a verdict or a reply is moved into the open record, from which
only that record's commit takes it out (`leader/draft.rs`).

A read is held in the same way, behind a record that may be empty. That costs a sync where Raft's read index would cost only a
round trip. We took it for having one path instead of two. The reads that are frequent, a client following results, need no
proof of leadership at all, because outcomes only grow.

## One channel for everything

Agents, launches, output, results and messages all cross between places on the same numbered channel, with the same verdicts.
There is one retry loop, and one argument for exactly-once. The channel is deliberately unordered, so that a 4 MiB agent or
one that waits for code holds up nothing behind it. The price is that each kind of letter must restore what order it needs.

Every retry is a *probe*, without the cargo. The first design resent the offer, and it is easy to see what that does to a
cluster that is slow because it is overloaded.

## A launch that waits for room

The first idea was for a full place to stay silent on a launch until it had room. That pins the channel's floor, and every
verdict above a pinned floor must be remembered: memory would grow with the agents. So a launch is refused like any arrival,
goes back into a queue at its home, and the home backs off per destination rather than per launch.

Two full places can refuse each other for ever, so launches must give way early. But "never above half" would break the
contract that a launch waits only for room: ten sleepers must fit a place of capacity ten. So the upper half fills slowly, and
not at all while agents there are being refused elsewhere (`leader/arrive.rs`). This makes gridlock unlikely, not impossible.

## Long steps

A step may use a second of fuel, and a node's thread has hundreds of other places to serve.

| option | why not |
|---|---|
| Slice the step, and lock the place meanwhile | One native call, such as a large sort, cannot be sliced. A hundred endless agents stop their place for a hundred seconds. |
| Run every step on a worker | Two thread wake-ups for a step that takes microseconds. |
| **Try it on the spot with 100,000 fuel; if that is too little, run it again on a worker** | The trial is wasted for long steps: a third of a millisecond. |

This works only because a step is a pure function, and because fuel is charged before work is done, which bounds the trial even
inside a native. The worker has a copy of the tables, which costs nothing to make. Its step commits if its table calls, replayed
against the tables as they are by then, give the same answers. If not, it runs once more with the place held still.
