# Does the full night end again?

## The question

At f37bc3b1 the full night stopped at 94%, and smaller nights had missed that. Does it now end, within 35 minutes on 32 cores, with a node killed every 30 s?
The development machine is busy with builds, and has too little disk. One borrowed machine has 32 GiB of disk, and the night may need 40 GB. So it runs on four machines of 8 cores, with four nodes on each.

That made only 13,000 hops/s, with half the CPU idle, so we stopped it after 90 s. The links of so few machines were the likely limit. The second try has 14 machines of 2 cores with a node each, and one of 4 cores with two nodes and the client.
