# 121. The promise check is part of the project

## The problem

The simulator and the harness are written by the authors of the code, and share their assumptions. A check that was written from the documents alone lived outside the project,
and knew none of the new contracts. It still let an outcome turn into `PlaceLost` after one loss.

## The choices

| question | chosen | not chosen |
|---|---|---|
| How is a backup judged? | The history before it, followed by the restored cluster's, goes to the same judge. So every rule about tickets, messages and outcomes applies. | Comparing dumps would miss an agent that is in the backup twice. |
| How is the upgrade judged? | A run begins on the released binary, which is killed under load. | Stored directories are tested elsewhere, but are the same every time. |
| Does CI run it? | No. It draws new seeds, and needs the machine for ten minutes. | |

## That it can fail

The doctor tells 59 falsehoods, at least one for each of the 49 promises that are judged, and the judge catches them all. Binaries without the new mechanisms were a second control:

| promise | on a binary that lacks the mechanism |
|---|---|
| 96, unwinding | broken in 28 of 28 launches |
| 97, `Unsupported` drops its step | 24 of 24 |
| 98, senders wait | 28 of 28 |
| 99, causal output | 20 times in 47,824 observations |
| 100, conditional writes | two bids won at one price |
| 101, conflicts | 128 of 248 |
| 102, unfinished launchers | `results --wait` exited 0 after a bad line |
| 103, safe retries | 2 of 55 |
| 104, founding | 3 of 3 |

Promises 105 and 106, of backups and the upgrade, have failed only by the doctor's falsehoods, or through another promise.

## What it found

At 25c6816d, each of the 30 profiles ran once: 90,035 launches, 1.7 million hops, and 1,549 faults and changes. No data was lost, and no result was wrong.

| run | violation | cause |
|---|---|---|
| `known-first-node`, seed 314307 | A restored node refused the operator's valid token, once. | A bug. The node waited for the current map, and then looked only for an owner's token in it. a255b264 fixes that. |
| `quiet`, seed 314314 | A line came before its cause. | The check was wrong. `waypoint run` prints lines as they arrive, and only an outcome is sorted. |
| `growing`, seed 314318 | An owner's token was refused. | The check was wrong. Growth from one node revokes every token, and it knew only the words for the operator's. |
| `calm`, seed 314298 | Three falsehoods passed. | The doctor had falsified the result of a launch whose server was cancelled. The judge does not read such a result, which remains a gap. |

After the last fix, at 9c5e60a6, ten of the profiles ran with new seeds: 27,170 launches, and 690 faults and changes. No promise was broken.

## A planted bug that was not caught

The simulator caught three new planted bugs within five seeds: a place that cuts its backup by itself, an ignored stamp, and a second `Cancelled` in a handler.
A fourth showed an outcome at once, and copied it to its witness afterwards. About 1,700 core-seconds of `--losses --conversations` did not catch it, so it is not in `crates/sim/planted/`.
Probably the home must be lost within a few milliseconds of the reading. A fault that strikes at that moment would close the gap.
