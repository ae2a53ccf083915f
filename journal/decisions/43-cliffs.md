# 43. Looking for cliffs, and the night's own cost

Single runs of about five seconds, with 4 KiB blobs, 600 places and 16 nodes, on a shared 32-core machine. Under heavy builds the same
night gave anything from 23,000 to 160,000 hops/s, so only runs from its quieter minutes are given. `benches/night.py` repeats them.

| | hops/s | the plain night, within minutes | µs of CPU a hop | hop p99 |
|---|---|---|---|---|
| `--rows 1000000` | 140,000 | 156,000 | 137 | 160 ms |
| `--hub 0.33` | 71,000 | 146,000 | 204 | 125 ms |
| `--talk` | 38,000 | 146,000 | 501 | 51 ms |

Nothing was changed for any of them.

**Rows.** Four depots have the large tables, and visits there are uniform, which is harder on caches than Zipf would be. Five seconds is
too short to say much about their checkpoints.

**The hub** halves the rate. It takes 23,000 visits a second, about twice what the busiest depot takes in the plain night. A place runs its
steps one after another on one thread, which is presumably the limit; we did not profile it. With less to batch, the other nodes spend more on each hop.

**Talk** costs four times a plain hop, and a visit is five handoffs where it was one: the hop, and two letters for each message (journal 23).
The node threads were all busy and the profile was flat, so this is the design's price and not a collapse. Going below it needs messages
that do not pass through the home.

## The window

| `--in-flight` | default | three times that |
|---|---|---|
| 16 nodes, 4 KiB | 164,000 | 164,000 |
| 16 nodes, `mix` | 84,000 | 98,000 |
| 3 nodes and 12 places, 4 KiB | 67,000 | 63,000 |

Half the default gave 142,000 where twice it gave 155,000. On two busy cores with 3 nodes, the default and four times it cost 92 and 94 µs a
hop. The default of 256 a node stays: only `mix` gained, in one run, and its p99 went from 170 to 660 ms.

## The night's own process

It uses 4 to 8 µs of CPU a hop, about 5% of what the nodes do, and 4 to 6 µs on two cores. Its profile is flat, with the chains of the checker
first, at a tenth. Nothing of the nodes' HTTP paths was among their forty busiest functions. We left both alone.
