# SS23. Two replicas were up, and nothing served

**How it showed.** In a cluster of five, n0 was killed. Four seconds later n1 was killed, and n0 started again. Their places served nothing until n1 was back. A night with a kill every 4 s kept meeting this.

**Found by** an independent tester (a model).

**Cause.** It is [K2c](K2c-a-death-during-an-exclusion.md). n1 and n2 had excluded n0, and n2 could listen to n0 again only with n1's consent.

**Fix.** n2 now revokes its pledge at nodes outside the group, which any later recovery asks: see [decision 1240](../decisions/1240-arbiters.md).
The returning node also does without a dead peer as soon as the other wants to exclude that, and answers a pre-vote that came while it waited.

**Test.** `crates/sim/src/regressions/arbiters.rs`, `crates/model/src/recovery/histories/arbiters.rs`, and the cases `arbiters:…`.

**Cost.** The decision has it. A cluster of three, or one that is not yet in format 16, still waits.
