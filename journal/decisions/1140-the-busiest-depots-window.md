# 1140. The busiest depot's window, and its thread

## The problem

In the full night the busiest depot queued at about 3,200 visits a second, with up to 3,570 of the 4,096 agents waiting there. Thirty minutes needs 5,850.

Counters in its leader, on four machines of 8 cores with 100 million rows, showed three limits at 3,500 visits a second:

| limit | what we saw |
|---|---|
| 64 series under way | A series took 22 ms to its worker and back, and 6 more in the line. So the window was full, and a step stayed for 280 ms. |
| 384 lanes | They were all in use, and some 300 further steps waited without one. Over half of the arrivals outlasted their 250 ms, and cost a second record. |
| Its one thread | It was running or runnable for 60 to 75% of the time, which is 170 to 240 µs a visit. In a local night only about 90 µs of a visit were CPU, and nearly all its switches were preemptions. |

[Decision 952](952-one-busy-depot.md) had found that 256 series gain nothing. It had 32 cores and small tables, so a trip was shorter. And each step was compared with every lane and lock several times, so a wider window cost the thread more.

## The changes

1. **Lanes and locks are indexed by their rows** (`leader/row_index.rs`), and a place may have 4,096 lanes. This was not timed by itself.
2. **A place may have 256 series under way,** or 64 while the finished ones hold over 16 MiB.
3. **A heavy leader has a batch to itself, on a thread of the node's own priority.** It is heavy while its runs average 12 inputs.

## What each gains

One build turned one change off every 3 s by the wall clock, in a long night on the four machines. Each row has five to seven such windows, and the two figures are of two runs.
The counters themselves cost CPU. The hosts withheld 0.5 cores in the first run, and 2.4 in the second.

| | steps/s, all places | a step's stay at the depot, ms | its thread's µs a visit, by the clock | its commits, ms | its commands, ms |
|---|--:|--:|--:|--:|--:|
| **all** | 21,400 · 20,100 | **71 · 34** | **185 · 170** | 28 · 17 | 48 · 35 |
| 64 series | 20,900 · 21,400 | 225 · 151 | 214 · 189 | 27 · 22 | 44 · 36 |
| no thread for heavy leaders | 21,300 · 21,700 | 69 · 111 | 229 · 207 | 34 · 29 | 71 · 48 |

**The queue at the depot is mostly gone, but the night is no faster.** The agents now wait for the workers of whichever node is slowest. So at this rate the depot was not what bounded the night.

On one machine, with three nodes on 8 shared cores, `--hub 0.5` and 3 million rows, the cores were the bound. These are alternating runs of 10 s:

| | before | after |
|---|---|---|
| hops/s, half of them at the depot | 11,107 · 10,798 | 10,285 · 10,976 |
| p99 of reads there, ms | 24 · 32 | **64 · 38** |
| p99 of writes there, ms | 120 · 120 | **165 · 171** |

So where a node is short of cores, the wider window costs its clerks time. We did not separate the changes in those runs.

## What failed

| | result |
|---|---|
| 512 series, before the other changes | Trips took 40 to 90 ms, and up to 8% of the depot's steps were late. |
| Quiet places scan on their replica's thread, to save the trip | 940 µs a hop against 890 on one machine, and 949 against 883 on four. One run each. |
| Large images go to the partner before their record, as over a wide area | The depot's commits took 57 ms against 29. |
| One turn in each run of a leader | Commits took 73 ms against 79, on one machine. That is within the noise. |
| A partner's timeout follows the place's own acknowledgements | We suspected that the depot swapped its followers all the time. It did so at most about once a second, and its commits took 17 ms against 18. |

## What stands in the way

- **5,850 visits a second is not shown.** No night was fast enough to offer that many. At 170 to 185 µs a visit the thread would be full at 5,400 to 5,900.
- **Clerks' goals are missed.** Windows with these changes, and the switching above, had a p99 of 40 to 200 ms to read and 134 to 290 to write. Other builds had 28 to 91 and 97 to 282 on the same machines.
- Of the thread's 86 µs of CPU, the gate and the writes take 27, the run up to the first scan 15, applying the commit 7, and copying images into the record 5. The recent writes take 7 and `Tables::verify` 5, of which perhaps 8 could go.
- Raft has at most eight appends in flight, and the depot proposes a record every 5 ms or sooner. So a round trip of over 20 ms may fill that window. We did not try a wider one.
