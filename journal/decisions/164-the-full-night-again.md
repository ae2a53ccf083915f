# Does the full night end again?

## The question

At f37bc3b1 the full night stopped at 94%, and smaller nights had missed that. Does it now end, within 35 minutes on 32 cores, with a node killed every 30 s?
The development machine is busy with builds, and has too little disk. One borrowed machine has 32 GiB of disk, and the night may need 40 GB. So it runs on four machines of 8 cores, with four nodes on each.

That made only 13,000 hops/s, with half the CPU idle, so we stopped it after 90 s. The links of so few machines were the likely limit. The second try has 14 machines of 2 cores with a node each, and one of 4 cores with two nodes and the client.

## The answer

It ends, with no violation and no operator, through 90 kills. It took 44 min 48 s, which misses the goal by ten minutes. [docs/performance.md](../../docs/performance.md#the-full-night) has the figures.
The last fifth ran at 91% of the best one's rate, where f37bc3b1 had fallen to under half. The nodes whose disks we read peaked at 2 to 3 GB.

The nodes used only 11 of the 32 cores, while the machines' load was about twice their cores. We take the tunnels to be the rest, as in earlier runs on such machines, but did not profile them.
So this does not say whether one machine of 32 cores meets the goal. That needs an idle machine with about 45 GB of disk for half an hour.
The commit had the outcomes' second copies, but not yet credits, launchers, explicit founding or reads by ReadIndex.
