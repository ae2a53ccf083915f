# 650. Long stalls in a night that kills a node every 4 s

## The problem

`waypoint night --agents 40000 --crash-every 4` stalled for 10 and 14 s at 702a8184, and for at most 0.7 s at ca691e6b. That looked like a regression.

## What we found

Each run draws its own seed, and the seed chooses the victims. A victim is down for 5 s and then reads its log, which took 0.4 to 3.6 s on a busy machine. So whenever two different victims follow each other,
two of the three nodes are down. These are single runs with `--seed 2345437118`:

| build | a kill every | the longest stall, s |
|---|--:|--:|
| ca691e6b | 4 s | 14.35 |
| 702a8184 | 4 s | 14.62 |
| 702a8184 | 12 s | 2.12 |

In the long stall, n0 and n1 had excluded n2. n1 was killed as n2 opened its ports, before they could readmit it. From then on only n0 and n1 together could serve, which is K2c.
The schedule next had them both up 14 s later, and they served within a second. "Waiting for the places that keep the batch's launchers" only showed that no place served.

## The decision

Nothing was changed. Compare builds with the same `--seed`, and leave more time between kills than a node needs to come back.
