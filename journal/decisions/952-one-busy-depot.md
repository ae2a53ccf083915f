# 952. What bounds one busy depot

## The problem

One depot should take 15,000 money visits a second. With half of a night's hops it took 8,400 to 9,600, while the nodes used 16 of 32 cores. **The goal is missed:** it now takes about 9,800.

We had two guesses. A series of 64 steps holds its tickets for many milliseconds, and all later steps wait for it, while filling the 64 series that a place may have under way. Or the leader's own work is the bound.

## The trial

One build read three limits from its environment. Each row is six nights on 32 cores, with the profile `quick`, and the rows took turns with the same seeds:
`waypoint night --places 600 --visit money --hub 0.5 --clerks 6000 --errands 50 --seconds 3`. The depot gets half of the hops. None had a violation.

| steps in a series | series at once | unsorted changes | hops/s: median | range | clerks' writes there, ms: median | p99 |
|--:|--:|--:|--:|---|---|---|
| 64 | 64 | 256 | 18,300 | 16,400–18,800 | 43–54 | 90–136 |
| **64** | **64** | **32** | **19,600** | 17,100–20,500 | 37–47 | 91–133 |
| 64 | 256 | 32 | 19,300 | 17,100–20,800 | 42–54 | 107–206 |
| 16 | 64 | 32 | 16,300 | 15,400–16,900 | 20–29 | 81–138 |
| 16 | 256 | 32 | 16,800 | 15,400–17,300 | 23–29 | 87–151 |
| 32 | 24 | 32 | 16,200 | 14,900–16,600 | 34–39 | 91–160 |
| the second row, with agents of 4 KiB | | | 22,000 | 18,700–22,900 | 34–43 | 80–98 |

## What it shows

- **More series gain nothing, and shorter ones lose.** Shorter ones halve a clerk's usual wait, but not its p99. Both limits stay.
- **The rate follows the leader's work.** The unsorted list of [decision 950](950-a-cheaper-visit.md) only changes what a check costs the leader, and 32 beat 256 with each of the six seeds, by 4 to 12%. Smaller agents gain 12% too.
  So we infer that the depot's one thread is the bound, at about 100 µs a visit. The goal needs 66.

## What failed

The list first had 256 changes. We had guessed that a step misses about 50, but at this depot it probably misses them all, and each check went through the whole list.
With that list the depot was no faster than with none: 15,349 · 17,420 · 18,265 hops/s against 16,929 · 19,184 · 16,878, in alternate nights of 5 s. We did not time 32 against none directly.

## What is left

The leader still restores each agent and runs it up to its first scan, copies the pages that it writes, and compares it with every lane and lock. None of that has been moved to a worker.
