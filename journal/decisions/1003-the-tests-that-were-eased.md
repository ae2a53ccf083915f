# 1003. The tests that were eased for release 0.4

A review listed 17 changes between b09fd284 and a2461d4c that made a test weaker. An independent reader (a model) read each, and mended or accepted it.

## Mended

| test | what was eased | the mend | has it run? |
|---|---|---|---|
| `cluster/zones.rs` | A `token create` that hung was replaced by `place add` (bc9212cf). That was not as strict. | `outages:token-without-a-zone` is expected to fail (KB22). | Yes. It fails at `token create`, and its control holds. |
| `cluster/holds.rs`, `loads/holds.py` | Every `retry --code` under faults passed `--keep-values`. | Each also makes a correction with no flag. `losses:late-retry` keeps the flag, since it is about a late request. | The test in Rust has been neither compiled nor run, but a real node took its correction. The load ran in `calm`, and every promise held there. |
| `rights:lone-node-is-trusted-in-the-end` | Its bound of 15 s went with the client's constant (91532637). | The bound is back. | Yes. It holds. |
| `regressions/zones.rs` | Both tests were ignored. | They were mended before this reading ([1002](1002-a-second-reading-of-changed-tests.md)). | Not by this reader. |

One run of the load in `churn` gives no verdict. It was slow, at idle priority beside builds, and the reader's own time limit sent SIGTERM to its nodes and commands, so the judge found six promises broken. Its one retry with no flag was taken.

## Accepted

| test | why |
|---|---|
| K19's seed (997ad0d0) | The limit is the same, and the run fails. The check only names the failure, and only if both survivors have the pact, one vouches, and a slow lane explains the delay. Any other seed that meets it fails CI. K19 itself is still open. |
| The stages of `wakeups` | Limits and workloads are the same, and the disk was measured at 90% busy. But these cases no longer meet a busy disk, and nobody has found why `remote_reads` writes so much. |
| `seeds` waits for `cases` | The seeds were never a part of any case's workload. The commit's reason proved wrong, and the order costs only time. |
| `loads/scripts.py` | It excuses two exact shapes of answer, both loud, and only beside two places that were lost together. |
| `loads/mistakes.py` | Exit 1 is excused only if the message names places, and all were being lost by then. A batch that never existed cannot be told from one that only they knew. The manual said so only afterwards. |
| `regressions/backups.rs` | The test was wrong: a sleep of 30 s is counted by a clock that may run at 60%. It waits just as long as the slowest clock needs. |
| `regressions/stalls.rs`, `replacement.rs` | Each new leader writes a milestone, so a cut after every one allows no progress in any design. Every other edit is still followed by a cut. The second test allows one milestone, and nothing else. |
| `loads/sends.py` | The judge took a command that may have had an effect for one that had none. The same values still go, as requests that are repeated. So the command `send` is not tried during a lone node's growth. |
| `released.rs`, for agents of 0.2 | The test follows a feature that was removed (3a096bb5), and it is exact: which 14 are refused, with what message, and that they can still be retried. Users of 0.2 did lose that feature. No test rolls from 0.2, since the manual says to stop its nodes. |
| `model/src/founding.rs` | Its reports are of the map that lists the place. Stale reports are left to `regressions/new_places.rs`, which is a script and no proof. |
| 97 cases of the language | They compare the same results, and far fewer may be refused. Their host is not a real place, which the other cases of the language still use. |
| `waves` | It was in no stage before. The bound on memory is the same, and that on the disk is tighter. The 15 s for files are no longer checked, which the known issues say, and which has no test. |
| `errands.py`, `check/time_order.rs` | Both were new. UF2, which the first avoids, has two expected failures of its own. The second took a clock that had jumped, and a backup's readings, for new disorder. It still compares all steps within the allowed skew. |

## Open bugs that had no test

KB22, KB25, SS22 and what is left of DK4 and CC3 now have cases. Each ran once, and failed for its bug. The controls of the first four held.

KB14 says that `list --since` misses a launch whose first place was lost. Two scenes did not show that, since such a launch now takes its batch's time (CA13). The second stays as an ordinary case.

No case was written for ZN3, ZN5, BK4, KB13, KB15, KB28, OP5, LM10, TU1, TU2, SS21, SS27, the halt after a move, or a loss that ends launches with much output.
