# 810. Tickets put steps in the order of their times

## The problem

Decisions [520](520-the-clock-is-a-read.md) and [700](700-a-step-takes-effect-at-the-times-it-has-seen.md) kept the order of `now()` with *marks*: the latest time for each table and each owner, locked like rows.
Two steps that overlapped and both stamped a row conflicted on a mark, so a depot ran them one at a time. The night with money visits fell from 27,000–31,000 hops/s to 7,200, though its only use of `now()` is a stopwatch.
The marks also left [a gap](../bugs/TT3-gaps-in-the-order-of-times.md): a timeout could not wait for a step that had locked one.

An ablation showed that the marks were the cause. With half of all hops going to one depot, the same binary made 6,400 to 7,300 hops/s, and 14,500 to 16,100 once the visit did not call `now()`.

## The rule

A step happens at one instant, which is what `now()` returns, and the steps of a place take effect there in the order of those instants.
An effect at another place, or after a wait, happens later, and only each sender's own order is kept.

The second sentence withdraws a promise. To order what arrives, a place would have to hear from every other place before it acted, so one partition would stop it.

`leader/time_order.rs` has the mechanism. Safety is one comparison with one closed time. All the waiting only saves work.

## The options

A prototype measured these, on 8 busy cores with 150 places, where like runs differed by up to 20%. Rates are hops/s with half of all hops going to one depot.

| option | result |
|---|---|
| Marks | 6,400 · 7,100 · 7,300 |
| No order at all | 17,000 · 13,400 |
| One closed time, and nobody waits | 7,200. Steps end in another order than they began, and run again. |
| **One closed time, and a finished step waits for earlier tickets** | 18,400 · 15,900 · 16,500 |
| Read marks on rows, as in CockroachDB | Not built. Clients read without the leader, and would need old versions. |
| Speculative reads across workers | Not built. Series do that already, and at most 0.12% of steps still conflicted. |
| Choosing the time at the commit | Impossible, since programs branch on it. A ticket in the future is the usable form. |

A scaled real night went from 7,832 to 10,623 hops/s, and from 906 to 686 µs a hop.
Beside an agent that stamps a row every 10 ms, one step of 0.25 s took 0.76 s instead of 0.51, and four took 0.72 s instead of 1.29. That agent's longest gap fell from 265 ms to 22.

## What went wrong on the way

- **Inline steps that waited for their turn conflicted with each other,** and fell into lanes. A plain night had 12,000 to 17,000 conflicts, and lost 4 to 15%. They now run again in their own turn, with the same ticket.
- **That let such a step see a client's write from after its own time.** It now keeps its ticket only if every write that it has newly seen came from a step that had read the time.
- **Patience counted from the ticket's issue,** so the workers' queue made 0.8% of steps late. Running series in their order did not cure that, and is not in the final code. Patience now counts from the waiter's return, also for convoys and timeouts, which the prototype let wait for 1 s.
- **The prototype measured a late step's duration from its first attempt.** A hundred long steps in a queue would then have got tickets many seconds ahead. It now counts from when the step left for its worker. This was seen by reading, not measured.
- **A timeout that waited still wrote the clock in each turn,** and each commit brought another turn. Three transcripts never ended.

## Two more gaps that the review found

- If the home's clock went back by up to 2 s during a `receive`, the timeout came before the receiver's deadline by that clock, and a later message had an earlier time.
  The timeout now waits until the place can be closed at the receiver's own deadline.
- The readings of a transaction block come from its rehearsal. A leader with a slower clock could replay it, and `now()` then went back. The replay's ticket now follows them.

## What stays

`Blocked::Clock` stays. A ticket in the future could replace it, but a step that waits in the line keeps all that it would record. After a failover to a slower clock, every timed step of a place would do so for up to 2 s. A blocked step keeps nothing.
Lanes, row locks and convoys stay too. They deal with conflicts over rows and the cost of a trip, which tickets do not.

## The final code

One run each, with 100 places, 4 KiB agents and half of all hops going to one depot, on a machine whose load was about 42 on 32 cores. So only the counts and the CPU mean much.

| | hops/s | µs a hop | steps that ran again |
|---|--:|--:|--:|
| money visits, marks | 4,930 | 1,193 | 2,935 of 71,632 |
| money visits, tickets | 8,069 | 707 | 12 |
| plain visits, marks | 30,043 | 265 | 0 of 107,895 |
| plain visits, tickets | 34,483 | 249 | 0 |

On 32 quiet cores, three runs each, alternately, in hops/s. The newer build also had the round's other fixes. **It is still about 4% short of ca691e6b,** which ordered nothing, and 12% short at a hub. The cause was not looked for.

| night | ca691e6b | tickets, and clients first |
|---|---|---|
| the mix, money visits, 20 million rows, 6,000 clerks | 29,288 · 29,441 · 27,781 | 28,127 · 26,397 · 28,594 |
| plain visits, 4 KiB | 106,534 · 100,964 · 113,228 | 108,700 · 101,573 · 108,853 |
| money visits, 4 KiB, half of all hops to one depot | 23,419 · 23,097 · 21,637 | 19,824 · 19,259 · 20,942 |

Those builds had the profile `quick`. Release builds of 0.3, which had the marks, and of 79d1f064 then ran alternately on 32 cores, with no violation. In the first run of 79d1f064, 1.3 cores on average were waiting for the host.

| night | b09fd284 | 79d1f064 | ratio of the medians |
|---|---|---|--:|
| the mix, money visits, 20 million rows, 6,000 clerks | 6,753 · 7,716 · 7,757 | 18,716 · 32,882 · 26,565 | 3.44 |
| its p99 of reads at the busiest depot, ms | 15 · 12 · 11 | 168 · 22 · 35 | 2.9 |
| its p99 of writes there, ms | 63 · 52 · 49 | 189 · 130 · 118 | 2.5 |
| plain visits, 4 KiB | 109,126 · 118,170 · 122,117 | 111,826 · 121,141 · 96,811 | 0.95 |
| money visits, 4 KiB | 16,609 · 16,882 · 17,321 | 45,267 · 44,267 · 41,982 | 2.62 |
| PostgreSQL, 4 KiB | 5,671 · 5,630 · 5,464 | 5,440 · 5,822 · 5,700 | 1.01 |
| the first night for 20 s, with a node killed every 7 s | not run | 11,374 · 28,607 · 7,254 | |

Clerks wait longer than beside the marks, at over three times the rate of hops. The nights with kills lasted 42, 23 and 68 s. Why two were so slow was not looked for, so it is not known whether tickets play a part.

The simulator compares the times in every record that a leader writes. That check raised two false alarms of its own: a restored cluster's agents bring readings along, and a clock can jump between a step and its record.
