# 341. Stalls at the busiest place

## The problem

After [340](340-one-pool.md), clerks still waited longest at the busiest depot. We looked in profiles for long stretches of one function, and read the node's round for waits.

## Kept

- **After a flush, a leader moves its tables to the new base once.** It did so for each of its two states. The speculative tables are now the committed ones with the uncommitted writes, and equal rows are passed faster.
  With 6 million rows, that work fell from 3.9 µs a hop to 2.5. The longest stretch was 13 ms at about 2,200 hops/s, and is 11 ms at 8,400. Those are single profiles on a busy machine, with other work merged in between.
  It still grows with the rows that are written during a flush, so the stall is shorter and not gone.
- **Balancing waits for no running replica.** The node's thread locked each one four times a second. This was not timed by itself. The metrics still lock them, once a second.

## Dropped

Each has one night on 32 cores, against the same seed without it.

| | with | without |
|---|---|---|
| Rounds of at most 1.5 ms while there are clients, on 16 nodes (f584cda0) | 1,070 µs a hop; reads 21 and 160 ms | 976 µs; 23 and 103 ms |
| Steps' fuel counts in the balancer's load, on 3 nodes (bc1d3fb3) | 24,400 hops/s | 25,800 |

The second did even out the nodes' workers, from 6.4 and 5.7 cores to 5.9 each. That may pay on separate machines, where we did not try it.

## `--hub 0.33`

It makes 43,000 to 47,000 hops/s, before and after. The hub's replica runs for 93% of the time, at 60 µs a visit, with 2,000 offers in its queue. So it is bound by one thread, and not by waits.
The steps are the largest part of that, and no other stands out. They conflict, so a worker could run only one series at a time. We estimated a gain of a fifth from that, and did not build it.

## Other shapes

200 agents toured four places of 100,000 rows for 3 s, on three nodes and eight cores of a busy machine. These are single runs, and their answers were not checked. None stalled.

| a visit | visits/s | CPU, µs |
|---|--:|--:|
| rewrites one row | 52,600 | 46 |
| the same, while one agent in 50 scans 10,000 rows | 27,400 | 144 |
| scans 100 rows, and writes one | 31,200 | 116 |
| the same, and adds to a counter that all share | 29,400 | 109 |
| scans two ranges, and writes into both | 23,000 | 173 |
| reads 100 scattered rows, and writes ten | 4,300 | 551 |
| deletes 5 rows from a queue's head, and appends 5 | 15,700 | 147 |
| the same with 50 | 1,900 | 1,743 |
| scans 10,000 rows | 1,700 | 4,734 |

Deletes are the dearest for each row, because each of a place's states looks into the files for every one.
