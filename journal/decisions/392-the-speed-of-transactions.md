# Where a transaction's time goes

## The problem

One depot made 62% of `pgbench`'s rate, against a goal of 85%. The night on eight servers made about 11,000 hops/s, against 15,000.

## A wrong guess

We took the 16 connections for the limit, since each stood idle while an agent was restored, and between a commit's answer and the next `begin`. So an agent is now restored before it takes a connection,
a waiting transaction is sent right behind the last one's `commit`, and the drivers may have eight threads. The three were timed only together, alternately, on 32 idle cores.

| | 264e7902 | 2603e4cd |
|---|---|---|
| one depot, read committed, a second | 7,599 · 7,405 · 7,375 | 7,632 · 7,684 · 7,874 |
| that over `pgbench`'s, % | 63 · 62 · 63 | 67 · 66 · 68 |
| serializable | 7,628 · 7,511 · 7,607 | 6,886 · 6,803 · 7,717 |
| the night, hops/s | 10,163 · 11,206 · 11,219 | 11,227 · 11,154 · 11,368 |

The second commit also has [the trigger](391-guarding-the-slots.md). It gains 3% in one row, loses in another, and leaves the night as it was. We kept it, because a busy connection now waits for three round trips
instead of four, which should count with a distant database. That was not measured.

## What the profiles show

In one profile of one depot, on a busy machine, the leader's node thread was busy for two thirds of the run, at about 100 µs a transaction. The agent's two steps, the replay and the one after the commit, were about 40% of that.
The drivers took about 330 µs. No thread was saturated, so **we have not found the limit.** Plain HTTP calls stop at about 9,500 a second too. The 128 slots, each of which waits for a commit of its place, are the next suspect.

In a small night, PostgreSQL took half of all CPU, loading included. The node's thread took a fifth, and the drivers a sixth, of which a quarter is `sendto` and a quarter the rehearsal.

## Not built

| | |
|---|---|
| Go on after the commit in the same step, as after a `join`. | It saves one restore, save and change: we estimate a tenth at one depot, and 3% in the night. It touches holding and cancelling. |
| Guess the count that `execute` returns, and send the next statement at once. | It saves one round trip. After a wrong guess the database has run a statement that the program never would. |
