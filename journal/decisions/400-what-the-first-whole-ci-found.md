# 400. Three faults of replicas that CI found

## The problem

The work on slow links had passed only parts of CI. The first whole run, at 264e7902, failed one test of relays, and three of 15,045 seeds were stuck.
The third seed, 104015103, had another cause: a lineage's refusal that took no detour.

## A busy place kept a slow partner

`a_slow_relay_among_a_dozen_is_passed_over` delays one node by 40 ms. All 18 slow hops left one place, whose partner that node was.

| guess or change | p99 of far hops, ms |
|---|--:|
| The choice of relays is at fault. A trace showed that the slow one was avoided after 0.4 s. | 106.9 |
| The average of acknowledgements reacts too slowly, so start it afresh after a slow round. Built, and dropped. | 106.9 |
| **Let a lazy follower that lacks only small entries, under 512 KiB in all, replace a slower partner.** | 69.3 |

A swap was forbidden if the lazy follower lacked 128 KiB, so that no large agent is sent twice. At 130 hops/s of 4 KiB it always lacks that much.
The effect on saturated links was not timed by itself.

## A lost preload was repeated for ever

In seeds 21001051 and 21001083 the bulk lane to the partner was cut. The leader held an offer for 5 s, gave its image up, and only then found that it lacked the program.
Once that had been fetched, the offer was held again, and meanwhile the unused program was freed.

The program is now fetched first, and kept. A leader that has lost an image also preloads nothing for 5 s, so that not every large agent waits.
`regressions/large_agents.rs` has the scenario. Its first form passed without the fix too, so it now bounds the time.

## A case that failed only on a crowded machine

The second whole run, at 5d25ec31 and a load average of 200, failed `runaway:failed_states`: the other owner stalled for 20 s. We suspected the day's new pool of threads, but 264e7902 stalled as long beside it.
Further runs showed worse, on both: the leader passed its host's 3,000 MB.

One record of 200 MB is more than a node retains, so a third replica that is a little late needs a snapshot. The next two records outran that snapshot, and it began again.
We saw the repeated snapshots, and a follower that got nothing while the leader grew. That the memory was their pinned states and pages is our reading of the source.

The largest entry that waits behind a snapshot now counts as on its way, so further bulky steps wait. Counting the whole backlog would slow large agents after every restart, so that was not built.

| side by side, at a load average of about 110 | runs that held | largest node, MB | longest stall, s |
|---|--:|---|---|
| 5d25ec31 | 1 of 3 | 2,634, and twice over 3,000 | 13.4 |
| with the change, and the merges since | 6 of 6 | 2,071 to 2,507 | 4.4 to 11.2 |

The stall still grows with the machine's load. The case is unchanged.
