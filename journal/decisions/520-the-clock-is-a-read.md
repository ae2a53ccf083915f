# The clock is a read

## The problem

A step on a worker gets its time when it begins, and takes effect later. A follower of events keyed by `now()` missed about one in ten (SP3).

## The options

Only the last was built, and none was measured.

| option | why not |
|---|---|
| Run a step again only if a later step has read or written its rows | Clients read at the node, without the leader's knowledge. A client that follows the events would still miss some. |
| One order for all the steps of a place that call `now()` | An agent that only polls the clock would undo another owner's long step, and then wait for it. |
| Give a repeated step a time in the future | A program could no longer time its work from one step to the next. |
| **A mark for each table and each owner** | Steps of two owners that share no table stay unordered. Only somebody who reads both tables could tell. |

Marks are rows of a table that does not exist, so lanes and locks ensure progress with no new mechanism.

## What failed

A step's later readings advance with its fuel, so the next step must start after them. We first let every step move the place's time on by up to 200 µs.
An existing test showed that this adds up: an agent that burned fuel in 40 steps got 11 ms ahead. Now a reading that real time cannot have reached moves nothing,
and a step that writes waits until real time has caught up. [Decision 700](700-a-step-takes-effect-at-the-times-it-has-seen.md) replaced that part.

## What it cost

The night with `--visit money` fell from a median of 42,477 to 17,031 hops/s, and its syncs for each hop rose from 0.05 to 0.28. The plain night lost under 2%. The runs (money: 38,958 · 42,477 · 43,841 against 17,031 · 17,511 · 17,018; plain: 104,092 · 101,452 · 101,525 against 100,295 · 99,902 · 98,643) compare all the
fixes together, so blaming this one is an inference: each such visit calls `now()`, scans and writes, and the busiest depot gets 15% of them.
