# 55. Taking a talker's steps at its home, and why the hub stays

## What a visit needs

A night with a message and an answer on every visit ran at 27% of the top rate ([journal 43](43-cliffs.md)). Its profile was flat, so we counted.
A visit was five commits in a row: the depot (arrive, send, wait), the home, the partner's place, the home, the depot (receive, leave).

The language asks for three. Nothing is seen before it is durable, so the send must be committed before the partner's step, that step before the
traveller's next, and that one before the hop. The other two only carry letters between a mailbox and the place where its owner waits.

| option | commits | |
|---|--:|---|
| Cheaper letters | 5 | Apart from copying, no function had over 3% of the node's thread, even after the change. |
| Senders learn addresses, and write directly | 3 | The home no longer sees everything in causal order. Order, timeouts, dead letters, the launch's end and the census all rest on that. Not built. |
| The home passes letters on without committing them | 3 | Its count of the launch, and each mailbox's cursor, must then be rebuilt from the agents after a failover. Not built. |
| Put the home where the launch starts | 3, until the partner moves | A home may depend only on the batch and the id, and it would suit this one program. Not built. |
| **The home takes the receiver's step** | 3 | Only for steps that use nothing of their place. |

We took the last (`place/src/state/loan.rs`). A step is a pure function, and one that reads no table, clock or random number, and neither hops nor spawns, does the same
anywhere. So a small machine that has just taken such a step sends its image along with its next wait. When a letter ends that wait, the home tries the step, and
commits it in that letter's record. If the step asks for anything else, or ends or fails, the attempt is dropped, and the usual wakeup goes out with the newest image.
Servers behind `ref` and loops of `join` are lent in the same way.

It adds no new kind of doubt. The place was already waiting for exactly one letter from the home, and the home is never obliged to run anything. So the handoff, its model, the
census and retirement are as they were. Our first sketch had a queue of woken machines that outlived records, which each of those would have had to know of.
Now whatever a letter wakes is run or given back within its record, and 16 steps for one letter is the bound.

## Figures

600 places on 16 nodes, 4 KiB, `2c85c16` against `beae54c` alternately, on two otherwise idle virtual machines of 32 cores. The first was slow, and often waited for its host.
All runs are shown, and none had a violation.

| | before | after |
|---|---|---|
| `--talk`, hops/s, first machine | 23,274 · 26,519 · 24,470 | 34,446 · 35,589 · 36,861 |
| the same with `--rate 40000` | 24,947 · 27,987 · 26,615 | 31,463 · 33,264 · 30,014 |
| plain | 65,547 · 95,074 · 92,643 | 92,015 · 92,506 · 88,677 |
| `mix` | 60,273 · 72,871 · 68,955 | 67,602 · 69,837 · 62,335 |
| `--talk`, second machine | 29,030 · 27,288 · 31,542 | 44,856 · 44,125 · 45,465 |
| its µs of CPU a hop | 641 · 690 · 623 | 440 · 456 · 434 |
| its median answer, ms | 99 · 101 · 85 | 48 · 46 · 45 |
| plain | 95,272 · 116,328 · 117,119 | 117,032 · 121,437 · 123,580 |

So talk is 1.5 times as fast, and 37 to 39% of the plain rate. That is about what three handoffs for one allow, and **it is still a cliff**.
On a third machine `7e973c5` did 35,305 · 40,950 · 41,270, at 487 · 415 · 416 µs. It also has longer rounds (`59a8d4b`), and we did not separate those from the machine.

## Where it loses

The worst case is one busy launch, whose home is already its limit. Here 500 pairs exchange 100,000 messages over 48 places on 12 nodes, on the second machine, in thousands a second.
An agent that reads the clock at each step is never lent.

| | before | lending up to 4 KiB and 10,000 fuel, `beae54c` |
|---|---|---|
| both only talk | 16 · 25 · 23 | 48 · 40 · 51 |
| the asker reads the clock | 17 · 28 · 25 | 32 · 36 · 35 |
| and the other holds 3,000 bytes, and loops 3,000 times in each step | 16 · 26 · 26 | **23 · 22 · 26** |
| or holds them, and reads the clock at every other step, so that every loan is wasted | 16 · 28 · 25 | **22 · 22 · 25** |
| the third row, but nobody reads the clock | 17 · 26 · 24 | 33 · 30 · 36 |

On our shared machine, under heavy load, single runs of the last two rows lost a quarter or more. So those limits lost, and `7e973c5` halves both. Just inside the new ones (1,500 bytes and 1,400 turns), against
the same binary with an agent just too large to lend, the third row gives 24.6 · 23.9 · 24.4 against 25.9 · 24.1 · 26.1, and the fourth 22.9 · 22.7 · 23.5 against 25.3 · 24.0 · 26.2.
**Such a launch still loses 5 to 10%.** An agent that remembered its wasted loans could stop making them. That was not built.

Other prices:

- What is stored and sent has changed: protocol 4, data format 5.
- A lent machine's image at its own place is out of date. If the home is lost, the agent is stopped and never run from that image.
- If the agent's place is lost, its report makes no use of the home's copy, and so shows no more than it would have without a loan.
- A home does not keep code for loans. If its node has freed the program, it gives each one back unused.

## Checks

The simulator's old workloads already take steps at home in most seeds. `partners.py` and `hermits.py` take about a hundred or more in a seed, in blocks of seeds of their own, under
retirement, changes of membership and lost places too. The planted `give-back-a-stale-image` was caught by its first seed.

## What a review found

The protocol held, but two things could be seen by a program. Every check had asked whether a run was possible, and none whether it was likely.

- **Loaded dice.** We had counted `random()` as the same anywhere. But `if random() < 0.5: stock.add(...)` was kept at home on tails, and on heads was dropped
  and drawn again at its place: 271 heads in 1,000. A seed could go back with the image, but a home takes several steps as one, and each would need its own. So a
  step that draws is no longer taken at home. The figures above are from before that, and `partners.py` now takes about 70 steps at home in a seed.
  **Long steps had always had the same flaw**, since the run after a trial had a new seed: 104 heads in 400. A leader now keeps a step's seed until it is recorded.
- **`here()` gave `"?"`** if the home's lead passed to a node whose map did not yet have the agent's place. Such a home now gives the loan back.

`tellers.py` takes about 290 steps at home in a seed, among several machines that wake each other, and runs with full disks too.

Two of the prices above were later taken back, since together they broke the promise that a `PlaceLost` report has the newest state that survives.
A loan now carries its agent's hops and trail, a home remembers the last loan that it gave back, and its leader makes reports from those before it judges.
For that a home keeps the code of a batch while any of it runs there. The cost to `--talk` was not measured.

## The hub

Profiled at last, on the shared machine, at about 30,000 visits a second. The hub's node thread is busy all the time, and the rest of the cluster is not.

| share of that thread | |
|--:|---|
| 40% | steps: 18% interpreting, 9% saving, 7% restoring |
| 22% | applying changes, to the speculative state and the committed one, and for the places that it follows |
| 13% | decoding packets and taking them in |
| 8% | encoding records |

Copying is 13%, spread over all of these, with no one copy over 3%. The top rate would need about 47,000 visits a second there, and we changed nothing.

- **Steps on several threads**, checked afterwards as long steps are, could give 1.7 times at the very most. But checking replays each table call on the same thread, and the
  commonest SKU is in one visit of seven or eight, so many steps would run twice. Not built.
- **Only restoring and saving elsewhere** has no conflicts, but could give a fifth at most, less two handovers between threads. Not built.

A hub that takes a third of the customer's peak gets 13,000 visits a second, which is about half of what it can do.
