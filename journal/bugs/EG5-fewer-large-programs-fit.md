# EG5. A node takes fewer large programs than in release 0.4

Each of four programs had a top-level dict of 200,000 prices, and one waiting agent. A node of 1 GiB made the fourth launch wait for room. Release 0.4 takes four, and makes the fifth wait.

**Found by** an independent tester (a model).

**Cause.** Since [SS22](SS22-forty-versions.md), `held_bytes` counts the modules of a program that stays linked as well as its linked size, against the same sixth of the memory.

**Test.** `tests/cases/run EG5`.
