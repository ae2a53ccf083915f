# ED9. A case's write raced with the load that it sets off

**How it showed.** `wakeups:messages` failed once in CI. The `table load` that lets 400 agents of 4 MB wake had no answer from one of six places in 15 s.

**Found by** CI.

**Cause.** The six writes normally take 0.03 to 0.3 s, and end before the agents wake. When we delayed one by 0.1 to 2 s, it took up to 5.1 s, in release 0.4 too.
We infer that a late write met the same on CI's busier machine. Its logs show no election or other event. That large agents delay writes is a known issue, and the case is about memory.

**Fix.** The row now holds a time 5 s ahead, until which the agents sleep. So no write races with them, and they wake closer together than before. Every limit is the same.
