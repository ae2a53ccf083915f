# Admitting launches by delay, and by owner

## The problem

A node admitted a fixed number of agents, whatever their steps cost. Beside working visits on 16 nodes, clerks' reads had a p99 of 3.6 to 5.5 s. A second owner's
three-stop agents had one of 8.1 to 8.5 s. A home also had one gap between starts for all owners, so one owner's night held the others to a trickle.

## The options

| option | verdict |
|---|---|
| A smaller constant | The plain night gains from large batches, and its steps are cheap. Not built. |
| Each place watches its own verdicts | [Rejected before](88-one-admission-control.md), because on a slow disk every delay is over any fixed target. |
| Limit the time of a hop | A queue for a hot range delays only its own tenant, and keeps that range busy. Not built. |
| **The node's limit follows its commits, relative to the quickest recent one** | A client's request waits for about the same rounds as a commit. Slow disks and far replicas raise the quickest one too. |

The allowed delay is 6 ms while there are bystanders, and 150 ms otherwise, so a night that has the cluster to itself keeps its large batches.
The limit has a floor, so a noisy disk cannot stop a night. Each owner's agents are compared with its share of the limit. Commands also got a turn of their own in a place's queue, where they had shared the operator's agents'.

## Figures

Working visits on 32 cores, with 6,000 clerks' requests and 50 errands a second. The nights after the change also have cheaper rows, which doubled the rate by themselves, so this does not isolate the change.

| 16 nodes | before, three runs | after, one run |
|---|---|---|
| p99 of all reads, ms | 3,600 to 5,500 | 127 |
| p99 of errands, ms | 8,100 to 8,500 | 580 |
| hops/s | 9,800 to 10,000 | 19,200, and 20,200 to 21,900 with no bystanders |

The night after the change had 4 violations. A bug in flushing lost rows at the time, and four such nights after its fix had none.
The goals of 25 ms to read and 50 to write are missed. On a noisy host, one plain night fell from 66,000 hops/s to 34,000 when clerks and errands were added, so the shorter delay is not free.

## Sharing the cores

Admission cannot hold back agents that loop. So the workers' pools serve the tenant that has had least time, and an owner's woken agents get a ration of fuel in each round while another owner is there.
Neither was timed by itself. Together they leave an owner [about a sixth of its rate](../../docs/performance.md#clerks-and-other-owners), where the goal is half.
Our guess, which is untested: each pool is fair in itself, but a travelling owner's work is on the replicas' threads, and nothing divides the cores between the pools. Nor is an owner charged for its records.
