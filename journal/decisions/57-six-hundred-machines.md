# 57. Six hundred machines, and longer rounds

[The performance notes](144-measurements-before-the-first-release.md#on-separate-machines) describe the machines, and have the results. Each figure here is one run.

## A failure that we had not imagined

We expected the busiest depot, or the relays, to be the limit on 600 machines. Neither was: the median hop took 4 ms,
and a power loss at the busiest depot cost one second 8% of its hops.

What went wrong was that the night did not end. In the first run 89 agents were still out when the rest were done, and 5 three minutes later. `status` showed
600 nodes up and every place led, and the node at fault had logged nothing. Its machine could talk to some peers and not to others, as the hosts' own link
reports showed. Its two partners were among the first kind, so it kept its lead. We killed the process, and within seconds all 45,733 results were there.
In the second run three more machines did the same.

Every partition that we had tested was either whole or soon healed. Raft asks only whether a leader can reach its followers, but a place is of use only if its
leader can reach the *other places*. [Journal 56](56-detours.md) has the remedy. That the operator could see nothing is why `waypoint stuck` groups waits by destination.

## How long a round should be

[Journal 50](50-separate-machines.md) let a busy round last a fifth of a commit, up to 8 ms, and could not try it on many machines. These runs did, with longer ones beside it:
4 KiB, uniform routes, one core each, and the same machines along each row.

| machines, agents in flight | a fifth, to 8 ms: hops/s, packets a hop, p99 | a third, to 25 ms | a third, to 60 ms |
|---|---|---|---|
| 8, 2,048 | 28,126, 0.27, 171 ms | 27,073, 0.18, 142 ms | |
| 8, 4,096 | 35,416, 0.29, 966 ms | 40,583, 0.14, 209 ms | |
| 32, 8,192 | 73,058, 0.99, 330 ms | 74,207, 0.83, 267 ms | |
| 32, 16,384 | 83,310, 0.84, 681 ms | 93,649, 0.64, 428 ms | |
| 128, about 64,000 | 336,416, 0.83, 740 ms | 363,774, 0.56, 520 ms | 369,504, 0.51, 446 ms |

With 500 agents a machine, longer rounds gave 8 to 15% more, and a shorter tail too. With 250 they gave nothing, and past 25 ms there is little left to gain.

But a commit waits for about two rounds, so rounds of a third settle at the length of the bare commit, and triple it. That is no loss to an agent that would
queue anyway, and a large one to an agent in a wide area, or on a slow disk, that would not. So we built them to apply only while 192 agents queue at the node (`59a8d4b`).

**That lost, and was removed.** On one machine of 32 cores, seven nights of 4 KiB ran at 88,815 to 96,764 hops/s with it, and the mix at 59,109 to 67,750, using only about eleven of the cores.
Without it, such nights had run at 121,000 to 134,000 and 83,000 to 87,000.
We had taken a queue to mean that CPU was short. But a client that keeps a fixed number of agents under way makes a queue however idle the machine is, and then every pause is lost time.
The right signal is the machine's spare CPU, which a node does not know. We left it there: a gain of a tenth on starved machines is not worth a loss of a quarter on others.

**A wrong guess:** that longer rounds would close the gap between 8 machines and 128. They raised both. And the 65% that we had reported was flattered, since its 8 machines had
half as many agents in flight, each, as its 128. Like for like it is 59%, and 56% with longer rounds. What remains is the price of a packet on these machines, which a cluster of 8 all but escapes.

## Left

- States over 128 KiB go direct, so over a night each node dials most of the others. On these machines a first packet to a peer can wait for seconds, which is probably the 8 s tail of the largest states.
- We do not know why those four machines' links failed, nor whether so many short-lived connections brought it on.
