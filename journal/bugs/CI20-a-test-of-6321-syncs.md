# CI20. The test of transaction control waited for 6,321 syncs in a row

**How it showed.** `sessions::whatever_the_server_takes_for_transaction_control_is_refused` failed once in CI, whose log is gone. A review by a model suspected its time limit.

**The cause.** One agent ran a transaction block for each of 6,321 texts, and each block waits for a sync. So the test met the harness's limit of 120 s whenever a sync took about 19 ms, as it can beside CI's other stages.
With 20 ms added to each of the node's syncs, it failed by that limit. On a quiet disk it took 16 s.

**The fix.** The test was wrong, since it is about what is refused and not about speed. It now deals the same texts to 200 children, which share their syncs. With the same 20 ms it takes 5 s.
It returns every text that no child reported as refused, so a text that was skipped fails it too. The limit is unchanged.

It then passed ten times in a row, beside builds and other clusters that kept the load at about 50 on 32 cores.
