# 460. Balancing by measured capacity

## The problem

On four machines the real night used about 15 of 32 cores, nodes led from 2 to 378 places, and the busiest depot moved several times a minute ([420](420-the-real-night-at-full-size.md)).

We gave four nodes two cores each, with `benches/balance.py`. **Like nodes did not swing,** though when a killed node returned, the busiest depot moved three times in 6 s.
With two busy loops on the first node's cores they did. That node went from 150 places to 1, and the busiest depot moved three times in 20 s.

The slow score was an integrator. It grew sixteenfold in 3 s, whether or not a shedding had yet had any effect. And since every step counted alike, a node with dear steps looked idle, and so slow.

## The design

A node now reports a *load* and a *capacity*, and nodes even out the ratio of the two.

| | chosen | not built |
|---|---|---|
| a place's load | Counted from fuel, writes and bytes, as for owners' shares. It means the same on every machine, and in the simulator. In a money night it came within about a third of the CPU. | Timing each run. On a crowded machine that mostly measures the scheduler. |
| the cores' capacity | The load, scaled by the CPU that the process uses and that its cores have idle. | Evening out queues. The busiest place's own queue would drive all others off its node. |
| a disk or a link | After 2 s of lagging commits, capacity is set so that the node is 15% busier than its neighbours, then 30%, 50% and 100%. It doubles again in a minute. | A slower score. Journal 420 tried that. |
| the busiest place | It stays, and the others move around it. | |

`balance/cluster_tests.rs` runs the real balancer on a model of four machines.

## Wrong guesses

- **A first cut of 30% moved the bottleneck round the cluster.** With one slow link, the model made 550 transfers in five minutes, and 92% of the best rate. The gentler steps made 243, and 95%.
- **The busiest place cannot always stay.** Beside the busy loops, that rule made 4,600 hops/s, where the old balancer made 7,000. Now the place leaves for a node with 1.6 times the CPU.
  That made 6,300, with one move of the busiest depot, and about 110 places left at the slow node. In two alternating pairs it made 5,300 and 4,700, against the old one's 5,500 and 3,200.
  The host was noisy, so **it is steadier there, but we have not shown that it is faster.**
- **A node that has just started looks strong,** because nothing has been measured. In the model it took the busiest place at once. So its capacity counts for that only once it carries as much.

## The result

After a kill, the node had its share of places again 4 s after we first saw it use its cores, and the busiest depot stayed where it had gone. The old balancer left it with 34 to 52 places and that depot, and the cores were as even.
The two runs were an hour apart on a shared host, so their rates (7,700 before and 6,100 after) say little.

At full size on four machines, leaders were steady and the cores 80% busy. That run had other changes and faster machines too.

## Steps that wait for the disk

A blocked step had one substitute thread, so at most 11 steps were under way on eight cores. Now 36 are. Those that come back together go on a few at a time, because a running step may take much more memory than a blocked one holds.

This is one node of eight cores, with money visits of which 45% go to one depot. It had 3 million rows and a cache of 16 MiB, and its page cache was emptied five times a second.

| hops/s | 11 steps | 36 steps | and 192 series a place, not 64 |
|---|---|---|---|
| our disk | 9,950 · 10,050 | 7,800 · 10,000 | 8,700 · 9,300 |
| with 4 ms added to each read | 1,620 | 5,640 | 5,280 |

The first row was bound by the cores, and we did not explain its one low run. The limit on series stays at 64.
