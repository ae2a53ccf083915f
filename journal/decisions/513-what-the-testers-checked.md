# 513. What the testers checked, and what they left

Each tester is an independent tester (a model), and every judgement here is model-labelled.

## ca691e6b

Three testers took the core (TA1 to TA6), the clients and connectors (TB1 to TB15), and the operator's tools (TC1 to TC9).

- The core's tester ran `tests/promises` 23 times, for 30 s each: 727 faults and changes, 1.38 million hops and 71,243 launches. Its own load and checker added 1,610 launches. No record broke a promise.
  The records judge 87 of the 161 listed promises, many only in part. The loads lack delayed operator's requests, damaged disks and a database's failover.
- The clients' tester judged 22,192 launches through 63 kills, pauses, cuts, restarts and crashes of PostgreSQL, with no violation.

## The fixes

Four more testers attacked the first versions of the fixes, and made 38 finds (TE, TF, TG and TH). Many were regressions, and the project's own tests had passed over one that stopped a cluster ([TF8](../bugs/TF8-a-large-row-stopped-the-cluster.md)).
A fifth tested some of the fixes of those, and found four more regressions (TI). A sixth found one in the fix of those (TJ), and a seventh a gap in the fix of that (TK). So a fix needs its own tester, and so does the fix of a regression.

## Leads

- Not tried: late `retry`, `unbind`, `retire`, `declare-lost` and `node remove`; founding under faults; lost registries; restores to small disks; `upgrade finalize` during a backup; TLS to PostgreSQL; HTTP or SQL calls in a cleanup.
- From reading: `Member::has_failed` seems to miss `Answer::Failed`. A late `accept-loss` would accept a second halt. A wakeup still names a resident, and not one of its waits.
- Seen once: `Response.json()` raises a plain `ValueError`. A set in `params=` is sent as its `repr`. `returning 'infinity'::date` commits, and then raises. A lone surrogate in a reply is `Unsupported`.
  Thirty children of `agent(f)` count as one sender to a small mailbox. Removing one of two nodes by force stalls without a word.
- `night --agents 20000 --crash-every 10` once had hops of 29 s, as all of CI's tests began on the same machine. The next run's longest took 0.7 s. The cause is not known, and the logs were not kept.
- The test that rolls from ca691e6b uses the old client only from its second night on, and does not require a second.
