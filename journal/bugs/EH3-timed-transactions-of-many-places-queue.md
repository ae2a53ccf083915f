# EH3. Transactions with a deadline still queue for a row that many places share

At each of 30 places, one agent added to the same row in a `read committed` block, and then slept for 0.3 s. The three nodes' syncs took 10 ms, and the machine was busy. Each figure is from a run of 6 s:

| | commits with no deadline | commits with `deadline=1` | timeouts |
|---|---|---|---|
| release 0.4 | 317, 261 | 228, 255 | 6, 1 |
| with the fix of [EE7](EE7-a-deadline-slows-a-contended-row.md) | 221, 287 | 30, 29 | 119, 122 |

**Found by** an independent tester (a model).

**Cause.** From reading: `Lane::is_busy` knows only its own place's attempts. Each of these places is quiet, so each transaction waits for its mark while it holds the row.

**Test.** None, since it would depend on the machine's speed.
