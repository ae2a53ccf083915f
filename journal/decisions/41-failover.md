# Failover under load

**The goal**, at a paced 40,000 hops/s of 4 KiB: a node that is killed or frozen has its places served again within 1 s, no hop takes over
2 s, and its return causes no second stall.

A killed node's connections break, so its followers stand at once. A frozen one is missed only after 600 to 750 ms of silence, which leaves little
for the rest. Reading the code showed three ways to pass the second. I fixed them before measuring, so there are no figures from before.

- Each follower notices by its own tick. The later one ignored the earlier one's trial, and then waited out its rank. Now it stands at once.
- If the later one trails, it cannot win, and the earlier one was pausing for 250 to 500 ms after its failed trial. Now a candidate that is
  behind ends that pause, unless a real vote is under way.
- A node that shares no group with the frozen one gets no redirect. It asked around after 500 ms, and ever more slowly. Now a new leader
  announces itself to every node that its own has lately heard from.

And a transfer ends as soon as its heir is found dead, since the place proposes nothing meanwhile.

## Figures

600 places on 16 nodes, with `night --rate 40000` and `--crash-every` or `--freeze-every`. The machine was shared with builds. The victim was
always n15 first, which is not the busiest. The longest hop bounds the time for which any place did not serve.

| | longest hop while it was away | in the 5 s after its return |
|---|---|---|
| killed | 69 ms | 105 ms |
| killed | 45 ms | 45 ms |
| frozen | 753 ms | 52 ms |
| frozen, while builds kept the cluster under the pace | 800, 870 and 1,505 ms | spoilt by the next freeze |
| the same | 1,044 and 915 ms | spoilt by the next freeze |
| killed, while builds held the cluster to 18,000 hops/s | up to 9.8 s, in a backlog that began before the first kill | |

Where the cluster kept the pace, the goals are met. Where it did not, hops took hundreds of milliseconds or more without any fault.

Shortening `dead_after` would cut the frozen case, at the risk of false alarms, and it was left at 600 ms. With 16 nodes on two cores, and hops of up
to 1.4 s, no node's count of leads rose in three runs of about 10 s.
