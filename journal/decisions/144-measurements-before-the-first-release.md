# 144. Measurements before the first release

[docs/performance.md](../../docs/performance.md) has the current figures.

These are measurements of [the night](../../docs/night.md), Waypoint's main benchmark, against the project's goals. Where a cell has several figures
separated by dots, each is one run. [The glossary](../../docs/glossary.md) defines the terms.

## On one machine

Three nodes now make more hops than sixteen did before a node could use every core, and as many with the mix. But **a hop at the top rate costs no less CPU**, and
**a machine of two cores is 17% slower than it was**. A *hub*, one depot that gets a third of all hops, halves the rate. Sending a message on every visit cuts it to under two fifths.
No night whose summary is given here had a violation or a failure report.

The machines were virtual, and all alike: 32 AMD EPYC cores, 125 GiB, Linux 6.18, and one ext4 disk that synced 2.9 to 3.9 GiB/s when measured. Each ran
only the nodes and the checker. Three replicas, real syncs and TLS were on. Their hosts had other tenants, and identical runs differ by a fifth, or more if they are short.

### The latest figures

At `6868646` a node ran all its places on one thread, so it took sixteen nodes to use this machine. At `a075e5e` a node uses every core. The two ran alternately, three times each,
with the seeds 5, 6 and 7. These are all the runs, in order, and the comparisons are of medians.

```console
$ cargo build --release
$ night="target/release/waypoint night --seed 5"
$ $night --places 600 --nodes 3 --state 4KiB --seconds 10                    # 16 nodes at 6868646
$ $night --places 600 --nodes 3 --state mix --seconds 10                     # likewise
$ $night --places 600 --nodes 3 --state 4KiB --seconds 10 --rate 40000       # likewise
$ $night --places 600 --nodes 3 --state 4KiB --seconds 5 --in-flight 1
$ taskset -c 0,1 $night --places 60 --nodes 3 --state 4KiB --seconds 8
$ $night --places 600 --nodes 16 --state 4KiB --seconds 14 --rate 40000 --freeze-every 6
```

| | `6868646` | `a075e5e` | goal | |
|---|---|---|---|---|
| 4 KiB: hops/s | 102,402 · 145,189 · 126,916 | 141,212 · 160,675 · 157,056 | 1.2 times | 1.24 times: met, but the ranges overlap |
| CPU a hop, µs | 196 · 139 · 151 | 168 · 149 · 151 | 65% | **100%: missed** |
| disk a hop, KiB | 10.9 · 10.6 · 10.6 | 4.1 · 4.1 · 4.1 | | |
| mix: hops/s | 85,130 · 99,470 · 90,347 | 90,549 · 83,641 · 102,950 | 1.2 times | **1.00 times: missed** |
| CPU a hop, µs | 241 · 209 · 219 | 260 · 257 · 235 | 65% | **117%: missed** |
| disk a hop, KiB | 17.2 · 17.2 · 17.4 | 6.6 · 7.4 · 6.5 | | |
| p99 up to 8 KiB, ms | 100 · 66 · 75 | 132 · 162 · 97 | | worse |
| at 40,000 hops/s: CPU a hop, µs | 401 · 381 · 395 | 249 · 231 · 231 | 50% | **58%: missed** |
| p99, ms | 19.1 · 17.6 · 22.6 | 9.7 · 8.3 · 8.7 | 10 ms | met |
| one agent alone: hops/s | 843 · 964 · 893 | 798 · 878 · 851 | no slower | **5% slower**, and slower in each pair |
| two cores: hops/s | 25,567 · 28,135 · 27,482 | 22,869 · 22,756 · 22,793 | no slower | **17% slower** |
| CPU a hop, µs | 71 · 62 · 66 | 80 · 80 · 80 | | |
| one of 16 nodes frozen: longest stall, s | 0.68 · 0.69 · 0.69 | 0.75 · 0.73 · 0.74 | no slower | **0.05 s slower** |
| CPU a hop in that night, µs | 383 · 365 · 380 | 419 · 408 · 409 | | |
| p99 in that night, ms | 18.7 · 13.3 · 15.4 | 27.0 · 20.3 · 25.3 | | worse |

Three nodes of `a075e5e` also ran for five minutes, once for each size, with `--seconds 300 --batch-size 50000`. The commit `6868646` did not.

| | hops/s | slowest second | CPU a hop, µs | disk a hop, KiB | memory by thirds, GiB | disk in use by thirds, GiB |
|---|--:|--:|--:|--:|---|---|
| 4 KiB | 153,807 | 127,780 | 155 | 4.3 | 1.9, 1.9, 1.9 | 2.6, 2.8, 2.8 |
| mix | 106,115 | 84,566 | 227 | 6.7 | 3.6, 3.5, 3.5 | 3.3, 3.3, 3.3 |

The following nights of 4 KiB ran once each, just after the first of the runs above. They too had sixteen nodes at `6868646` and three at `a075e5e`, unless the row says otherwise.

| | `6868646` | `a075e5e` |
|---|---|---|
| `--talk` | 44,633 hops/s at 435 µs | 52,653 at 444 µs, which is 37% of the plain night |
| `--hub 0.33` | 70,018 hops/s at 223 µs | 69,842 at 200 µs, which is 49% of the plain night |
| sixteen nodes for both | 102,402 hops/s at 196 µs | 116,990 at 185 µs |
| a node killed twice at 40,000 hops/s | | longest hop 0.28 s |
| a node frozen twice at 40,000 hops/s | | longest hop 0.73 s |

### Before a node used every core

From here to the end of this part, every run had 16 nodes and 600 places, and is older than those above.

These runs of 12 s were made after launches' records had moved to their first places, alternately with the commit 6868646. The sections after
this one were measured before that. On a quiet host the 4 KiB night is about 7% slower than it was, and [the journal](80-launch-homes.md) says what is known of the cause.

| thousands of hops a second | 6868646 | ca56f2f (first three) and e21da3d |
|---|---|---|
| 4 KiB | 115 · 140 · 141 · 112 · 117 · 135 | 135 · 131 · 130 · 119 · 126 · 125 |
| mix | 90 · 94 · 91 · 86 · 78 · 93 | 90 · 90 · 87 · 88 · 88 · 92 |
| 4 KiB, with a message at each stop | 49 · 50 · 46 · 42 · 43 · 45 | 48 · 47 · 47 · 47 · 47 · 44 |
| cores used by 600 idle processes | 3.1 · 2.8 · 2.6 | 2.8 · 2.8 · 2.9 (e21da3d) |

### Against the baseline

```console
$ cargo build --release -p waypoint
$ night="target/release/waypoint night --places 600 --nodes 16 --seed 5"
$ $night --agents 38000 --state 4KiB --shape blob
$ $night --agents 24000 --state mix --shape blob
$ $night --agents 24000 --state mix --shape records
```

The untuned `34ad42f` and `dd479e6` ran alternately, three times each. These are all the runs, in order. The gain is of the medians.

| night | commit | hops/s | gain | CPU a hop, µs | disk a hop, KiB |
|---|---|---|--:|---|--:|
| 4 KiB | baseline | 59,025 · 62,487 · 58,723 | | 286 · 239 · 249 | 20.5 |
| | tuned | 120,862 · 129,992 · 134,419 | **2.2×** | 158 · 146 · 141 | 10.5 to 10.6 |
| mix | baseline | 20,550 · 21,459 · 21,779 | | 568 · 478 · 494 | 66.5 to 66.6 |
| | tuned | 82,542 · 85,531 · 86,707 | **4.0×** | 229 · 213 · 203 | 17.0 to 17.1 |
| mix of records | baseline | 21,168 · 20,163 · 19,674 | | 562 · 535 · 555 | 71.0 to 71.3 |
| | tuned | 85,261 · 86,866 · 83,431 | **4.2×** | 238 · 233 · 237 | 15.7 |

### What monitoring costs

Agents' paths, the start times of waits, metrics and logs were added after `0b947c8`. The goal is that they slow the night by at most 3%. These are the first two nights above, seven times each in turn.
For the console, `benches/console.py` runs the night and asks for each part of the front page every 2 s.

| night | commit | hops/s: median | range | CPU a hop, µs: median | range |
|---|---|--:|---|--:|---|
| 4 KiB | `0b947c8` | 131,290 | 99,880 to 136,518 | 148 | 143 to 201 |
| | `4d22e5b` | 131,208 | 117,601 to 136,610 | 149 | 144 to 167 |
| | with a console | 126,331 | 121,685 to 135,790 | 156 | 145 to 161 |
| mix | `0b947c8` | 86,829 | 73,946 to 89,095 | 228 | 217 to 272 |
| | `4d22e5b` | 86,690 | 84,621 to 89,439 | 222 | 210 to 232 |

The features cost under 0.2% at the median. **With a console the median is 3.7% lower**, though the mean is the same. Identical runs differ by more than 3%, so neither
figure is precise, and an earlier set, with longer rounds, lost 4.9%. Release builds have since been given one codegen unit. In six more pairs that took 4 KiB from 120,807–135,615 hops/s to
127,559–140,230, and the mix from 81,589–93,532 to 85,070–94,815 ([journal 64](64-what-the-features-cost.md)).

### Against the goals

```console
$ benches/night.py --nodes 16 --seconds 12
```

[The night](../../docs/night.md) explains the figures, each of which is **one run**. Unmarked ones are from `dd479e6`. Those marked ‡ are from nights of 4 to 9 s at
`8517939` with `dd479e6` applied. Those marked † are older and were not repeated: from `1b8ee8e`, or with †† from `aec4a37`. A share of the top rate
compares the seconds of steady launching with those of a plain night run within minutes of it.

| | goal | measured | |
|---|---|---|---|
| 4 KiB for five minutes† | 70,000 hops/s | 138,021; slowest second 113,549 | met |
| disk in use, by thirds of that run† | flat | 9.3, 9.4, 9.6 GiB | met |
| memory, likewise† | flat | 4.2, 5.1, 5.9 GiB in one batch. In batches of 50,000, over 90 s††: 3.3, 3.3, 3.3 GiB at 144,819 hops/s | **only in batches** |
| memory, before a mix of 300,000 agents and 90 s after `forget` (`aa34ae9`, beside builds) | back to baseline | 544 and 627 MiB, from a peak of 6,198 ([journal 52](52-back-to-baseline.md)) | **within 15%** |
| disk, likewise | back to baseline | 126 and 77 MiB | met |
| CPU a hop, 4 KiB | 150 µs | 158 · 146 · 141 above, and 141 over 12 s; 154‡ · 147‡ · 129‡. It was 167† over five minutes | **met in five of seven** |
| mix, share of the disk's bound | 70% | 63%† (58,882 of 93,792) · 114%†† (89,071 of 77,808) · 110%†† (79,498 of 72,206) | **met in two of three** |
| mix, bytes written for one of state | 3.5 | 1.22† · 1.21†† · 1.19†† | met |
| records against blobs | 60% | mix 96% to 103% above, and once 79%†; 4 KiB 104%† | met |
| 4 MiB of records† | like a blob | 512 hops/s at 31.9 ms of CPU a hop; a blob 421 at 30.4 ms | met |
| 4 KiB at 40,000 hops/s‡ | p99 25 ms | 16.0 · 11.7 · 10.6 ms; p50 5.5 to 7.9, longest 98 | met |
| mix at half its top rate (48,970)† | p99 50 ms to 128 KiB | 21.1 ms to 8 KiB, 21.5 ms to 128 KiB | met |
| | p99 500 ms above | 30.7 ms to 1 MiB, 62.6 ms to 4 MiB | met |
| a node killed at 40,000 hops/s | serving in 1 s, no hop over 2 s, no second stall | longest hop 0.06 s; 0.08 s after its return | met |
| a node frozen | the same | 0.70 s; 0.09 s after its return | met |
| 4 KiB, offered three times its top rate | 90%, bounded memory | 118%‡ · 105%‡ · 123%‡, longest hop 0.43 s. Earlier 110%†, in 4.6, 4.6, 5.0 GiB | met |
| mix, likewise | the same | 102%‡ · 94%‡ · 114%‡ (94,035 · 86,312 · 106,709), longest hop 0.79 s. Earlier **83%**†, in 6.6, 6.9, 7.0 GiB | met in the last three |
| 4 KiB with 60,000 agents in flight, for 8 s | | 165,468 · 166,924 · 165,534; longest hop 0.47 · 0.45 · 0.42 s | |
| tables of a million rows† | no cliff | 99% (120,948 against 117,518) | met |
| all depots equally busy† | | 113% (132,845) | |
| a hub with a third of all hops | no cliff | 51% (71,697 against 141,179); hop p99 184 ms | **half the rate** |
| a message and an answer on every visit | no cliff | 37% (44,856 · 44,125 · 45,465 against 117,032 · 121,437 · 123,580), at `beae54c` | **under two fifths of the rate** |

The *disk's bound* is the rate at which the disk could write three whole copies of each agent's image. A night can exceed it, since the third copy is seldom written
([journal 32](32-the-third-copy.md)) and the log deduplicates bytes that it already holds ([journal 39](39-skipping-what-is-there.md)).

### The misses

These runs were not profiled, so the causes come from earlier profiles, or are inferences.

- **CPU a hop** is up to 5% over in the worse runs. It is spread over the places, the network's thread and the log
  ([journals 36](36-the-cost-of-a-visit.md) and [37](37-the-cost-around-a-place.md)), and falls as each *round* of a node's work (one sync, and about one packet for each peer) carries more hops: a hop
  costs about 390 µs at 40,000 hops/s, and 126 to 140 under overload. Letting a busy node's rounds lengthen took the 4 KiB night‡ from 173 · 153 · 158 µs
  to 154 · 147 · 129, and the mix from 283 · 232 · 252 to 218 · 209 · 209, with no clear change in rate.
- **Memory grows within one batch**, by about 2.5 GiB for a million results, since outcomes stay until their batch is forgotten. The rate also sank,
  from about 143,000 in the first 50 s to 127,000 in the last, and we do not know why. Batches were flat, but ran for only 90 s.
- **The mix under overload** was 7 points short once, in a group of nights that waited for the host's cores for 6% of the time. The three later runs launched
  for 9 s, where that one did for 36, and `aec4a37` kept 96%, 102% and 119% beside them. So the miss did not recur, but a longer overload was not tried again.
- **The 63% of the disk's bound** came from the same group. The next plain mix did 94,697 hops/s, so we suspect the host, but cannot show it.
- **The hub** takes about 24,000 visits a second. A place has one thread, and a profile shows the hub's busy all the time. Steps are 40% of that, and the rest is spread thin ([journal 55](55-talk.md#the-hub)).
- **A message and its answer** make a visit take three commits, which is the least that the language allows, and cost 440 µs against 160. A visit took five commits, and the night ran at 29,030 · 27,288 · 31,542 hops/s, before a launch's home could run the steps
  of a small agent that only exchanges messages ([journal 55](55-talk.md)). That mechanism has since been replaced: a visit takes three commits if either agent is at the launch's home, and five otherwise ([journal 89](89-letters-to-the-same-place.md)).
  **40,000 hops/s is not reached on every machine.** A slower one, whose plain night ran at 92,000, did 34,446 · 35,589 · 36,861. A third did 35,305 · 40,950 · 41,270 at the later `7e973c5`.
  These are whole nights: `$night --agents 16000 --state 4KiB --shape blob --talk`, with 20,000 agents on the slower machine.

## 600 processes on one machine

Each depot has its own node. All the goals are met except two: **idle CPU exceeds its goal for seconds at a time after a night**, and **relays make a hop take more packets** at 1,000 nodes than at 16.

```console
$ benches/crowd.py --agents 3000
$ benches/crowd.py --agents 10000
```

Each column is one run, the first just before `81c4816` and the second at it, on a virtual machine of 32 cores that was **shared with builds**.
Memory is resident size, which in every node counts up to 19 MB of the one binary that all share.

| | goal | 3,000 agents | 10,000 agents | |
|---|---|---|---|---|
| `cluster up`, from nothing | 60 s | 1.2 s | 1.2 s | met |
| a checked night of 4 KiB | no violation | none in 104,553 hops, 16,145 a second | none in 350,002 hops, 19,365 a second | met |
| idle at first: cores in all | 2 | 1.28 | 1.22 | met |
| MB, at the median and the worst node | 40 | 19, 23 | 19, 23 | met |
| idle 35 s after the night: cores | 2 | 1.15 | 1.87 | met |
| MB | 40 | 29, 36 | 30, 44; now 26, 34 | met |
| a frozen leader's place serves again, five times | 1 s | 0.70 to 0.74 s | 0.63 to 0.74 s | met |
| `kill -9` of all, then `cluster up`: serving | | 0.8 s | 0.9 s | |
| no more elections or handshakes | 30 s | within 6 s | within 6 s | met |
| elections won, and connections made | | 735, 8,591 | 839, 7,808 | |
| `status`, and with `--wait` | 5 s | 0.08, 0.22 s | 0.07, 0.21 s | met |
| `table create`, `load` of 60,000 rows, `dump` | | 0.24, 0.23, 0.30 s | 0.15, 0.23, 0.29 s | |
| `forget` | | 0.17 s | 0.18 s | |
| `place add`, `place retire` | | 0.4, 0.6 s | 0.4, 0.6 s | |
| `node add`, `node remove` | | 2.4, 1.0 s | 2.3, 1.1 s | |

At `aa34ae9`, two more nights of 10,000 agents left 32 and 34 MB at the worst node, and used 1.03 and 1.08 cores after 35 s. Over the next minute the second used 1.8 cores on
average, but **up to 3.7 for 5 s**, probably since all nodes give back memory at the same moments ([journal 52](52-back-to-baseline.md)).

Nodes now give back memory at different moments, and the binary has grown. With the console and metrics in it, three more runs on a shared machine idled at 1.4 to 1.5 cores and 29 MB at the worst node, and after a night at
1.6 to 1.7 cores and 34 or 35 MB. But one night ran while the machine was overloaded, and left **49 MB** at one node.

Those runs used our own allocator code. With `jemalloc` ([journal 94](94-jemalloc.md)), one run on a quiet machine idled at 1.7 cores and 27 MB at the worst node, and 35 s after a night
of 5,000 agents at 1.7 cores and **43 MB**.

Pinging every 250 ms instead of every 150, on a busy machine, took a new cluster from 2.1 or 2.2 idle cores to 1.2 or 1.4, with 28 MB at the worst node ([journal 92](92-slowing-down.md)).
Nodes now ping every 220 ms, which has not been measured.

The latest runs, one for each commit, had a machine to themselves. At `a075e5e` nodes still pinged every 250 ms.

| `benches/crowd.py idle night settle idle` | `6868646` | `a075e5e` |
|---|---|---|
| `cluster up`, from nothing | 1.84 s | 1.35 s |
| idle at first: cores in all | 1.54 | 0.95 |
| MB, at the median and the worst node | 20.5, 23.8 | 21.8, 24.2 |
| a checked night of 5,000 agents, with no violation | 13,759 hops/s at 1,948 µs | 16,540 hops/s at 1,611 µs |
| idle 35 s after the night: cores | not run | 0.78 |
| MB | not run | 26.2, 29.3 |

**On a machine of which builds took about half, a night on 600 nodes made only 1,770 hops/s.** Three hundred nodes on two cores, which once made about five hops a second, have made 535, 610 and 526
against a goal of 500 ([journal 92](92-slowing-down.md)). At `a075e5e` that night ran to its end, and reported 568 hops/s about halfway, but our script lost its summary.

### 1,000 nodes in the simulator

```console
$ cargo run --release -p waypoint-sim -- crowd 16 1000 --agents-per-node 7     # and with --direct
```

Every node has one place and the same load, and agents of 1 KiB go to depots drawn uniformly. An *item* is one message of any protocol, Raft's too, and a packet carries
any number of them. Pings are packets with no item, and count towards a hop.

| | 16 nodes | 1,000, direct | 1,000, with relays (the default) |
|---|--:|--:|--:|
| an idle node's packets a second, at first | 26.8 | 27.2 | 27.2 |
| and after the work | 27.4 | 27.1 | 27.1 |
| items a hop, at 63 to 69 hops a second for each node | 6.19 | 6.19 | 6.33, and 1.88 passed on |
| packets a hop | 6.38 | 6.43 | 8.13 |
| bytes a hop | 4,325 | 4,345 | 5,561 |
| items a hop, at 9 to 10 hops a second | 7.67 | 7.59 | 7.58, and 1.88 passed on |
| packets a hop | 9.76 | 9.46 | 11.28 |

An idle node sends no item at any size. With relays, a hop's offer and its verdict each cross twice, so **the goal of the same messages per hop is missed**: at the night's pace
a hop takes 8.21 against 6.19, which is 33% more, in 27% more packets and 29% more bytes. The excess does not grow with the cluster, and [it is what bounds a node's connections](45-relays.md).
With 160 connections a node and uniform routes, no design could do better than 27% more ([journal 54](54-slow-and-silent-relays.md)).

## On separate machines

The goal for the full night is met, on 28 cores, and so is the goal for hop time on 600 machines. **Scaling is missed: a machine among 128 does 59% of what it does among 8, against 70%.**

These are small virtual machines with 4 GiB a core. **Their network is slower than a real one:** it is tunnelled, and on a busy machine the tunnels
take as much CPU as the node does. Machines differ by up to a factor of two, and some lost a fifth of their time to other tenants. CPU a hop is Waypoint's own, without
the tunnels. Hop times are read from two machines' clocks, which agree only within tens of milliseconds. Every figure is from one run, with every answer checked.

### The full night

```console
$ waypoint cluster init night --nodes 14 --places 600 --hosts HOST1,…,HOST14
$ waypoint night --cluster night --agents 2000000 --state mix --rate 44000 --release 50000 --settle 90 --json
```

Fourteen machines of two cores ran a node each, and a fifteenth the launcher and the checker. Every three minutes one lost its power, with all that it had not synced,
and was started again ten seconds later: nine times, three of them the first replica of the busiest depot. The code was that of `4ed776a` without `6155afe`, so it is older
than the changes to admission control, to the pacing of rounds, and to how nodes give back memory.

![The full night](plots/full-night.svg)

The unnamed lines are the power losses. The first, fifth and last are at the busiest depot.

| | goal | measured | |
|---|---|---|---|
| first launch to last result | 35 minutes | **26 min 33 s**: 70,028,949 hops, 43,965 a second | met |
| at 40,000 hops/s or more | 20 minutes | 1,450 of its 1,593 seconds, and each of its 26 whole minutes on average. The longest unbroken stretch was 89 s, and the worst second 15,465 | met |
| violations, failure reports | none | none | met |
| the release to 50,000 agents | | 32 modules fetched in the whole night | |
| hop time to 128 KiB | | p50 30 ms, p99 175 ms | |
| from 1 to 4 MiB | | p50 100 ms, p99 335 ms | |
| longest hop around each power loss | | 0.9 to 1.5 s for eight, and 3.6 s for one at the busiest depot. The night's longest, 4.1 s, came 24 s after a loss | |
| a hop's cost | | 173 µs of CPU, 25 KiB to disk, 31 KiB on the wire, 1.2 packets | |
| launcher and checker | not the bottleneck | 0.4 of a core, and 76 MB when looked at near the end | met |
| memory | bounded | at most 10.2 GiB in all, and 979 MiB at one node. It grows with the results, which stay until `forget` | bounded by the batch |
| disk, before and 90 s after `forget` | back to baseline | 60 and 71 MiB, from a peak of 15.3 GiB | met |
| memory, likewise | back to baseline | 0.5 and **2.3 GiB** | **missed** |

What stayed was mostly fragmentation, which has since been dealt with: on one machine, memory now comes back to within 15% ([journal 52](52-back-to-baseline.md)). The full night was not repeated.

Fewer cores might just do. In runs of 20 s, flat out, the mix reached 33,800 hops/s on 8 such machines, 38,400 and 43,100 on 12, and 49,100 and 53,100 on 14.

### Scaling

4 KiB agents and 600 places, on machines of one core, at `db59114`; the last row is from `6d5d2e1`. The rate is that of about 17 s of steady launching. Costs are for one hop.

| machines | routes | agents in flight | hops/s | a machine | CPU, µs | packets | wire, KiB | disk, KiB | p99, ms |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 8 | uniform | 2,048 | 28,126 | 3,516 | 108 | 0.27 | 10.6 | 12.1 | 171 |
| 8 others | uniform | 4,096 | 35,416 | 4,427 | 85 | 0.29 | 11.2 | 13.1 | 966 |
| 32 | uniform | 8,192 | 73,058 | 2,283 | 120 | 0.99 | 11.3 | 12.7 | 330 |
| 32 others | uniform | 16,384 | 83,310 | 2,603 | 107 | 0.84 | 11.7 | 12.9 | 681 |
| 128 | uniform | 64,000 | 336,416 | 2,628 (**59%**) | 107 | 0.83 | 16.3 | 13.5 | 740 |
| 128 | Zipf 0.8 | 4,096 | 43,606 | | 523 | 3.98 | 16.5 | 25.5 | 882 |

![Scaling](plots/scaling.svg)

The goal of 70% is **missed**, comparing the runs with about 500 agents in flight for each machine. Against the slower eight it would be 75%, but they had half as many agents, and so may not have been at their top rate.
All of the loss is between 8 and 32 machines, where each packet comes to carry a third as much, and packets are expensive on these machines. From 32 to 128 nothing more is lost: relays hold the number of
peers down, at the price of two fifths more bytes. The longest hop at 128 took 12 s. Longer rounds raised every size alike, and cost more elsewhere ([journal 57](57-six-hundred-machines.md)).

**With skew, the busiest depot's machine is the limit.** It takes 7% of all hops, 3,000 a second, from so many senders that each comes in a packet of its own. On its one core
the node had about a fifth of the time, the tunnels 38%, and other tenants 21%. Fewer agents in flight, with the newer
admission, raised the rate from 32,558 to 43,606; we did not separate the two. Beyond that, such a depot needs a larger machine: on loopback one place took 20,000 visits a second.

**One slow machine** used to set everyone's pace. On six machines of four cores, one of which could send only half as fast as the others, the mix ran at 14,157 hops/s.
Now that a node which commits slowly transfers the leadership of its places to others, it ran at 27,214 ([journal 50](50-separate-machines.md)).

### A wide area

Twelve machines of one core in three regions, with 48 places, at `6d5d2e1`. Round trips were 20 ms inside a region and 70 ms across, so a hop cannot take less than 30 or 55 ms, and may
take 45 or 82. Agents of 4 KiB were paced at 2,000 hops/s, and kept that pace in every row. Times are in ms.

| | within a region: p50, p99 | across: p50, p99 |
|---|---|---|
| all places | 29, 71 | 57, 102 |
| avoiding one node's places | 26, 73 | 57, 105 |
| the same, while that node has 30 disk operations a second, and then a link of 10 Mbit/s and 200 ms | 26, 75 | 58, 107 |
| two regions, with the third cut off partway | 27, 75 | 58, 95 |

The medians are at the least possible. **The 99th percentiles are over the limit as read,** but these clocks cannot settle it: some medians are below what is possible, so the error is of that size.
In the simulator, with one clock, they are 37 and 62 ms ([journal 48](48-wide-area.md)). Agents that did go to the slow node took up to 5.2 s a hop.

Regions of over 48 nodes use relays, which add a trip inside a region to each hop. In the simulator, 600 nodes in three regions at 40,000 hops/s meet these goals, narrowly: p99 is 45 ms
near and 70 ms far, against 46.7 and 84. For hops that avoid it, one slow link or disk changes neither. The first few through a slow relay are still held up: with a link 1 s slower, the
slowest of 50,000 took 551 ms ([journal 54](54-slow-and-silent-relays.md)).

### One depot on each of 600 machines

```console
$ waypoint night --cluster big --state mix --rate 40000 --seconds 60 --json
```

The four busiest depots had four cores each, the next 28 had two, and the other 568 had one. The code was `82c1566`. The busiest depot's machine lost its power after 25 s, and was started again 10 s later.
One other node was dead throughout. All 2,400,013 hops were checked: no violation, and no failure report.

| state | hops | p50, ms | p99, ms | goal |
|---|--:|--:|--:|---|
| 2 to 8 KiB | 2,161,608 | 4.0 | **105** | 250: met |
| 8 to 128 KiB | 215,187 | 4.9 | **107** | 250: met |
| 128 KiB to 1 MiB | 21,042 | 31 | 984 | |
| 1 to 4 MiB | 2,176 | 63 | 8,126 | |

![600 machines](plots/600-machines.svg)

The minute averaged 39,741 hops/s, and its slowest second, at the power loss, 36,785. A hop cost 1,255 µs of CPU, the idle wait at the end included, and 6.4 packets: with the load spread so thinly, nothing is batched.

**About 1% of the agents stalled, for up to 141 s, and most of them until we killed three nodes by hand.** Those machines' networks had half failed: each still reached its place's other replicas and so stayed the leader, but could not reach many of
the others. This was the second run. The first met one such machine, which is the one that was dead in the second, and we stopped it with 5 of its 45,733 agents still out, so it has no figures.
[Journal 57](57-six-hundred-machines.md) has the story. Nodes have since learnt to take detours round such links ([journal 56](56-detours.md)): in the simulator, with 600 nodes, the longest hop
then takes 2 s. The run on 600 machines has not been repeated.

## What each of the operator's procedures cost

We timed each procedure with five nodes on one shared machine, each at its own loopback address with only its own files, under `waypoint night --cluster DIR --rate 5000
--state 4KiB` over 60 places. Every night ended with no violation and no failure. These are single runs, with little data to move, and other work on
the machine alone caused hops of up to about 100 ms. The unit passes `systemd-analyze verify`, but here a script started and signalled the nodes, not systemd.
The figures date from before the latest round of fixes. The procedures have been [followed again since](111-checking-the-promises.md), but not timed.

| | took | longest hop |
|---|---|---|
| An empty disk under the same name, from its start until healthy | 0.2 s | 15 ms |
| `node add`, until healthy | 0.7 s | 23 ms |
| `node remove`, of a node that is up | 0.6 s | 12 ms |
| `node remove`, of one just killed | 0.8 s | 14 ms |
| Retiring a place that the night did not visit, while an agent slept there for 1.5 s | 1.8 s | 12 ms |
| Upgrading all five, to another commit with the same code | 3.2 s | 22 ms |
| Going back, with the machine much busier | 5.5 s | 74 ms |
| The same restarts with SIGKILL, in two nights | 2.3 and 2.7 s | 38 and 78 ms |
| The mistake: stopping a second node after only `status --wait`, for 2 s | 3.7 s | 2.6 s |
| An incompatible binary on one node, first on its data and then on an empty disk | | 92 ms |
| Two of four nodes killed; one back after about 2.5 s, the other 2 s later | 6.4 s | 6.0 s |
| Two of four killed; one back after 1 s, and the other removed 1 s later | 5.0 s | 4.0 s |
| Losing a place that the night, over two others, did not visit: `declare-lost` itself | 0.5 s | 31 ms |

Two binaries with different code (`db59114` and `2c85c16`) have also shared five nodes, under a night of `mix` at 5,000 hops/s: upgraded, taken back, upgraded with
SIGKILL, and then with a node added and two removed. All 200,041 hops were right, and the longest took 340 ms, on a machine that was busy with builds.

With 16 nodes on 8 cores that other work also used, the longest stall after a freeze was 2.0 to 4.5 s once nodes slowed their timeouts, and 1.5 to 2.2 s before. With three nodes it was under a second.
A night of 600 nodes on 32 cores, half of which other work was using, made only 1,770 hops a second, against 16,500 on a quiet machine. We did not find out why.
