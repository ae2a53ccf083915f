# Watching a cluster without slowing it

An operator needs the last hour of a cluster at a glance, figures to alert on, and a log that says what went wrong. Until now a node logged only
at `warn`, and nothing about its peers or its leads, so one that was half connected had an empty log. All figures here are from one machine
of 32 cores that was shared with builds, at a load of 40 to 500, and are single runs.

## What a hop's time is

A hop begins on one machine and ends on another, and no clock needs to be right. Only the first of these was built.

| | |
|---|---|
| **From the first offer to the verdict, at the source** | One commit and a round trip: nearly what each hop of a chain costs. The transmitter already has an entry for each offer. |
| From `go` to the verdict | Two commits, of which a chain pays one for each hop. It would read about double. |
| From the offer's arrival to its commit, at the destination | Blind to the network, and to a destination that is down. |

On 3 nodes it gave medians of 1.3 to 1.6 ms in most steps, where the night's agents measured 1.3.

**I was wrong to stop there.** On 600 nodes it gave 53 ms, and the agents 2.4. A relayed verdict waits up to 25 ms for a packet to ride in, at its sender and again at
its relay, and no agent waits for it. Now each holder adds the time that it held the verdict, by its own clock, and the source takes that off. It costs one to three
bytes a verdict. On 49 nodes, the fewest that use relays, it then gave 4.8 to 6.1 ms against the agents' 4.0.

## Where the history lives

A node that sampled the whole cluster would be a timer on an idle cluster, and a single point of loss. So each node keeps its own, and closes a step in
whatever round comes next. The node that a console asks fetches each step once, keeps only the sum, and shares one answer for 1.5 s.
`/v1/status` was not reused, since it visits every running launch.

| 600 nodes | |
|---|---|
| Idle | 1.1 to 1.7 cores in five runs. There is no run of the earlier binary beside them. |
| Seven consoles, every 2 s, at three nodes | 1.7 to 2.0 cores. |
| An answer | 125 KB. The first took 0.15 to 0.6 s. During a night at 5,000 hops/s, at the lowest load, the longest took 37 ms. |

Not measured: the first fetch of a full hour from 600 nodes, and the cost to the full night. A hop adds a search of 61 bounds and a count, and a record five sums.

## Logging changes, not events

An event from the node for each lead and peer would be exact, but a failover moves a hundred leads, so they would need merging, and a timer to flush them. The driver
instead compares the node's vitals once a second. 600 nodes that started and ran a night logged five lines each. The price is that what comes and goes within a second
is only in the counters. With one wrong address in its `cluster.json`, a node now says within 4 s that it hears a peer that does not hear it.

With `info` as the default, a log on a full disk matters. The subscriber is told not to report its own failed writes, which it does with `eprintln!`. A node
whose standard error is `/dev/full` serves a night, and exits with 0.

**A standard error that blocks was overlooked.** Only the lines about changes had a thread of their own. With a full pipe, SIGTERM left the node
hanging in its `stopping` line, on the thread that also carries its network, and a failed disk would have hung in its last words. Now every line goes through
one bounded queue, which took over that thread. `tracing-appender` was not used, since only the owner of its guard can flush it, and any thread may have to halt the node.

## The library

`prometheus-client` writes only OpenMetrics, and `promtool check metrics` reads the classic format, which `prometheus` writes. Only its model and its encoder are used,
since the node counts for itself. `promtool` finds nothing to say of the page or of `deploy/alerts.yml`, and Prometheus 2.42 scraped three nodes over TLS with
the configuration in docs/guides/operations.md.

## A false alarm

A picture of the console caught a healthy place as unavailable. A round asks each node once, and a lead that is changing hands can be in nobody's answer.
The replicas of a place that has a quorum and no leader are now asked again, every 50 ms, until the round's time is up and for at least 0.5 s.

During 35 s of a night of 600 places on 16 nodes, with every node polled and all of them answering, 129 of 336 overviews had a place unavailable before, and none of 312 after.
The slowest took 0.27 s before and 0.52 s after. Those are single runs of the debug binary, on a machine at a load of about 90.
