# 23. Mailboxes at a home, against mailboxes that travel

**Only one design was built.** The figures are its own. What is said of the others is argument, and was never measured.

## The problem

A message must arrive once, and in its sender's order, while both ends move and machines die. It must cost no more after the
receiver's fiftieth hop than after its first, an agent that holds no handle must pay nothing, and when a launch is over its
servers and mailboxes must go, cycles included.

| option | a message | a hop | what makes it hard |
|---|---|---|---|
| The mailbox travels, and leaves forwarding pointers | one letter, plus one for each stale pointer | carries the unread messages, and leaves a pointer | Messages chase a receiver that may be faster than they are. Pointers must be collected, and a retired place is full of them. |
| The mailbox travels, and a directory knows where | one letter on a hit; a bounce, a look-up and another try on a miss | carries the unread messages, and tells the directory | Our agents hop about as often as they talk, so the miss is the usual case. |
| **The mailbox stays at a home, and the receiver asks** | two letters, always | nothing | Two letters even between neighbours, and the home must be up. |

We took the last. A receiver gives its address when it asks, and cannot move until it is answered, so nothing is ever forwarded.

## Two departures from the first sketch

The design that we started from gave each reference a home of its own, restored order with a counter for each receiver in
each sender, and found the end of a launch by a weighted count that agents and messages carry. We depart from it in two ways.

**All of a launch's mailboxes live at the launch's home.** Handles never leave their launch, so this is possible. A handle is
then only an agent's number. One step's sends, spawns, output and next wait are one letter, whoever they are for. A sender needs
one counter rather than one for each receiver. A call cycle is a walk through one map, where it would have been a distributed
search, and freeing a launch is dropping one struct, which makes cycles of references no special case.

**The end of a launch is found by reading each machine's numbered letters in causal order, not by a weighted count.** The home
reads a machine's letters by their numbers, and only after the post that announced that machine (`state/launch.rs`). So it never
hears of an end before the birth, or before the sends, that came ahead of it, and plain counting is exact. That ordering was
needed anyway, for messages and for output. Weights would have been a second mechanism: they run out when halved and need topping
up, and a weight that is lost with a place says that something is missing but not who.

**The price is that one launch's messages all pass through one place.** It is measured below. A second price is that an agent
may be joined at any time, so the home keeps every ended agent's value until the launch ends. A chain of agents that each
spawn one more and return a megabyte breaks no agent's budget, and would fill the home and then each of its replicas.
`Doom::TooMuchKept` fails such a launch with `BudgetExceeded`, at four memory budgets plus 64 MiB.

## What a message costs

Three nodes and four places on one shared 32-core machine, over loopback, in the **dev profile**; one run of each. Sender, receiver
and home are three different places. `crates/cli/tests/cluster/{costs,references}.rs` repeat all of this, with `full_size -- --ignored`.

| 500 times there and back | letters | records | median | p99 |
|---|---|---|---|---|
| a message and its answer, after the receiver's 1st hop | 2,004 | 2,012 | 3.8 ms | 9.5 ms |
| the same after its 50th | 2,004 | 2,063 | 3.4 ms | 10.3 ms |
| a call and its reply | 2,008 | 2,017 | 4.0 ms | 11.9 ms |

So a message is **two letters, two records and about 2 ms**. (The 50 hops are a record each.) A small one puts 1.9 kB on the wire,
replication included. An agent with no references sends one letter, its result, whether it hops once or 50 times.

A caller that holds 1 MiB while its child makes ten hops costs 2,113,006 bytes between nodes. That is one copy for each follower
of its own place, where it has to be durable, and 16 kB for all else. When the child takes the cargo along, it is 33,572,074.

## The ceiling of one launch

Pairs that each have one message under way, 200,000 messages in all, timed from the launch to its outcome.

| launches × pairs | messages a second | records | on the wire |
|---|---|---|---|
| 1 × 250 | 25,000 | 18,664 | 328 MB |
| 1 × 1,000 | 19,600 | 14,325 | 410 MB |
| 1 × 4,000 | 10,600 | 17,494 | 1,688 MB |
| 40 × 100 | 31,100 | 9,409 | 383 MB |

One launch got at most 25,000 messages a second, and more nodes cannot help its home. Under load ten or more messages share a record. Three
nodes are too few to show how many launches scale: they were little faster. The fall at 4,000 pairs is probably not the home's.
The extra bytes fit `main` being stored whole, with its 4,000 handles, at each of its 4,000 joins, which is quadratic. Our first
attempt at this table made the same mistake worse, by having every pair carry a list of its timings.

With a node killed every few seconds, 2,000 pairs that each make 50 hops, send 50 messages and make 50 calls on a moving server took
18 s as 2,000 launches (5 kills), and 28 s as one launch (8 kills). Every stream was exactly 1, 2, 3, ….

## Five waves

Each wave is 2,000 launches, a quarter each orderly, cyclic, failed and cancelled. No mailbox or server was ever left, with or without
kills. Memory is the three nodes' resident sets together, 15 s after the wave, with no kills, since a restart would hide a leak.

| MB after wave | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| at first | 227 | 219 | 214 | 230 | 251 |
| with the allocator told to purge at once | 158 | 146 | 175 | 163 | 170 |
| with each long-lived thread collecting every 2 s (`server/src/memory.rs`) | 139 | 136 | 145 | 139 | 136 |

The first two miss the aim of ending within 10% of the second wave. The disk held 6.3 MB after every wave.
What the collecting costs a busy node was not measured on its own.
