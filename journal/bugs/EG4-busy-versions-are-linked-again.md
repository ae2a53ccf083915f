# EG4. Agents crawl when more versions are busy than stay linked

Nodes of 1 GiB had 16 versions of a program with 90,000 prices, and 960 agents each made three visits. With one version in use, that took 1 s. With all 16, there were no results after 53 s, in two runs.
In one run with 20 versions, another owner finished nothing for 23 s, perhaps during the uploads, and leaders changed twice. The machine had a load of 120 to 330. Release 0.4 refuses that many versions.

**Found by** an independent tester (a model).

**Cause.** From the code, and not profiled: the cache of [SS22](SS22-forty-versions.md) holds only some of them, and steps take no account of which. So most steps link their program again, and no fuel counts that.

**Test.** `tests/cases/run EG4`.
