# Relays between many nodes

With a depot on each of 600 nodes there are 360,000 ordered pairs. At 40,000 hops a second, the average pair carries a hop every
nine seconds, and most far fewer. Journal 16 foresaw that lazy dialling would not help. At only 128 nodes, a night opened 26,700
connections, one for offers and one for verdicts for most pairs.

## The two designs

**Direct** (a621f5c). One connection for each far pair and direction, which offers and verdicts share. Beyond 160 dialled connections, a
node closes those that were used longest ago. A verdict that nobody waits for waits 25 ms for a packet to ride in. It was built as the
same module as the other, with every pair counted as hot, so that no relay is ever used.

**Relayed** (b6c0b28). The same, but what is under 128 KiB goes through one node of a square grid, so that a node talks along its row and
column only. `node/src/mesh/` describes it.

All figures are from single runs on one machine of 32 cores, over loopback, with 4 KiB agents and every answer checked. Builds and
other tests shared the machine, so times are rough. Connections (the most at once), handshakes and memory are the whole machine's, from
the start of the cluster. Packets are Waypoint's own, pings included. Routes are uniform, but for the workload's skew at 16 nodes.

| nodes and load | design | hops/s | connections | handshakes | memory | packets a hop | CPU a hop | p50 | p99 |
|---|---|---|---|---|---|---|---|---|---|
| 16, flat out | direct | 140,000 | 600 | 1,500 | 2.5 GB | 0.6 | 117 µs | 21 ms | 71 ms |
| | relayed | 155,000 | 520 | 1,000 | 3.4 GB | 0.6 | 111 µs | 20 ms | 56 ms |
| 128, paced at 20,000 | as it was | 16,900 | 26,700 | | 3.9 GB | 3.9 | 1,365 µs | 16 ms | 141 ms |
| | direct | 19,400 | 17,300 | 18,600 | 2.6 GB | 4.1 | 923 µs | 7 ms | 46 ms |
| | relayed | 18,300 | 3,800 | 5,200 | 1.9 GB | 4.2 | 633 µs | 33 ms | 72 ms |
| 128, flat out | direct | 89,700 | 17,300 | 18,000 | 9.9 GB | 1.8 | 263 µs | 59 ms | 204 ms |
| | relayed | 88,600 | 3,800 | 4,000 | 7.3 GB | 1.7 | 278 µs | 67 ms | 153 ms |
| 600, paced at 8,000 | direct | 4,300 | 104,000 | 420,000 | 14.0 GB | 17.8 | 4,995 µs | 309 ms | 1,388 ms |
| | relayed | 7,200 | 32,600 | 32,100 | 6.2 GB | 11.3 | 2,185 µs | 60 ms | 177 ms |

At 600 nodes a bound on direct connections only turns memory into handshakes: three for each hop, with the searches that the delays
set off. At 128 the two are level in speed, and relays need a fifth of the connections. So relays stay, for regions of more than 48
nodes. That threshold is a judgement: it is where a node would have as many peers as it has in a grid of 600. Smaller clusters send as
they did, and are spared the second leg (16 nodes made 155,000 to 166,000 hops/s in three runs, and 50,000 in an earlier one, at
the same CPU a hop, while something else was using the machine). The bound on connections stays too, for large agents, which still go direct.

## What it costs

- A relayed image crosses the network once more: 19 KiB on the wire for a hop, against 15.
- A hop takes one more one-way trip.
- When links are too quiet to batch, there are more packets. In the simulator, at ten hops a second for each node, a hop takes 11.3
  packets at 1,000 nodes and 9.8 at 16. Its own items are the same (7.5 and 7.7), and 1.9 more are passed on. So, counting each leg,
  messages per hop do not grow beyond that, but they are **not** the same as with 16 nodes. Idle traffic is.
- A relay that freezes, or whose link turns slow, is noticed by each sender only at its next check of it: after six uses, and a second.
  What was sent through a frozen one meanwhile waits for its place's retry, half a second later. One whose process dies is given up at once.
- Over a wide area, regions large enough to relay would miss two goals. The simulator's wide-area trials are too small to relay, so I ran
  them once with relays forced on. A near hop's p99 under load was 46.8 ms against a limit of 46.7. With one node's link slowed by 40 ms, far
  hops that avoid it had a p99 of 108 ms against 84. Probably that relay is never passed over: between regions its rival is a far one,
  and so is not twice as fast. The trials with a lone hop, a slow disk and a region cut off passed.

With 128 nodes, the `mix` at 10,000 hops/s, and two nodes killed, no hop took over 67 ms.

## Wrong guesses

- I expected relays to cut packets at 128 nodes by batching. They only pay for their own second leg: 1.7 against 1.8. What they
  save is connections.
- The first run at 600, paced at 10,000 beside a build, fell to 4,300 hops/s with 28 packets a hop. I take most of those to have been
  searches: each late verdict sets off a search for the leader, which through relays is twelve packets, every 100 ms. Such searches now
  repeat every 400 ms. That run has not been repeated, and the 600-node rows above are from before the change.
- Checking each relay once a second put a check beside nearly every offer on a quiet link. Hence the six uses: 12.1 packets a hop became 11.3.

## Other packets

A leader told its partner the commit index 100 ms after each record, which at low rates was two packets a hop. It now leaves that to the
next append for 500 ms. The record that only settles still goes after 100 ms, because the trailing replica is spared an image only once that
record is committed.

Not tried: the kernel counts about twice as many TCP segments as we send packets. Each connection runs one way, so no
acknowledgement finds data to ride on. Connections used in both directions might save most of those.
