# 1001. A check of the promises: the core

An independent tester (a model) checked a release build of a2461d4c for about an hour, on a shared machine. Every node was its own process, and clients used only the command and the HTTP API.
The check covered hops, launches, messages, references, tables, cancellation, holds, lost places, labels, `list` and `history`. Its loads and judges are kept outside this repository.

**No confirmed row, launch, message or outcome was lost or doubled through a fault.** It found thirteen bugs, of which ten need no fault. Most are where holds meet what 0.4 added.

## What ran

| record | load | faults | result |
|---|---|---|---|
| Owners and losses: 9 runs, 5 to 9 nodes, up to 100 places, two with regions | 8,634 launches of three owners, with servers, undos, holds, messages and labels; 4,686 histories; 36,490 listed lines | 59 places declared lost, 20 of them in pairs; 35 retired; 218 kills, stops and pauses; 44 cuts, some one-way | Held. After two losses together some launches had no labels, and `list` and `results` exited 1. |
| Random programs: 3 nodes | About 63,000 trees of hops, children, inner agents, servers, timeouts, cleanups and generators, with `handle.cancel()`, `cancel`, `retry` and `retry --code` | Kills, stops and pauses in four runs, one of them on hosts of 1 GB | CA8, CA9. |
| The same on 5 nodes | 17,600 launches, of which 2,534 had a `PlaceLost` | A place lost or retired in each of 44 batches | CA9 once. |
| Tables against a model | 25,803 operations of 8 agents, near and remote, with keys of up to 210 KB, on 36 MiB of rows | 8 kills and stops | Held. |
| An earlier tester's record: 5 runs | 41,088 launches, 194,121 hops | 195, with empty and old disks, and clocks 1.9 s apart | Two runs broke known promises: `perf_counter` missed waits (RA5), and a `receive` timed out before an earlier message (RA3). |
| `tests/promises`: `full`, `disks`, `losses`, `registries` | 6,105 launches | 198 faults and changes | Held. |

The first record's judge requires one unchanging outcome for each acknowledged launch, each effect once, messages in order, an undo for each reservation, and no `PlaceLost` for a launch that avoided the lost places.
It compares labels, lists, histories and counts with the outcomes. In its last three runs it also reads the rows that retirements saved.

The random programs must get `Cancelled` at most once and never in a cleanup, finish each cleanup and its agents, account for every message, and end after `cancel`.

Three alarms were the tester's own mistakes: cancelled children were counted as failures, a program swallowed a `Cancelled` that a hold had raised, and a child waited for credit at a full mailbox.
Neither new judge was tried on falsified records.

## What it found

| bug | |
|---|---|
| [CA1](../bugs/CA1-a-cancelled-child-is-never-held.md) | After `handle.cancel()`, a child is never held, and half of its failing step commits. |
| [CA2](../bugs/CA2-cancelling-a-held-child-erases-its-failure.md) | Cancelling a held child erases its failure, and `results --check` exits 0. |
| [CA3](../bugs/CA3-held-with-half-a-step-committed.md) | An agent is held although its failing step has committed, and no retry helps. |
| [CA4](../bugs/CA4-a-programs-own-unsupported-stops-its-launch.md) | A program's own `Unsupported` or `Cancelled` is taken for the runtime's. |
| [CA5](../bugs/CA5-history-takes-a-copy-in-doubt-for-the-agent.md) | Beside a one-way cut, `history` lacks visits and says that it is complete. |
| [CA6](../bugs/CA6-a-cancelled-launch-ended-before-the-cancel.md) | A queued launch's `ended_at` is from before its batch was cancelled. |
| [CA7](../bugs/CA7-inner-agents-of-full-places-wait-for-ever.md) | Inner agents that `travel` between full places wait for ever. |
| [CA8](../bugs/CA8-cancel-cuts-an-undo-that-was-held.md) | `cancel` cuts short an undo that was held in its first step. |
| [CA9](../bugs/CA9-a-server-is-closed-in-a-cleanup.md) | A server is closed in a `finally`, and its launch is `done`. |
| [CA10](../bugs/CA10-new-code-cannot-join-a-cancelled-child.md) | After `retry --code`, joining a cancelled inner agent is a `MachineFault`. |
| [CA11](../bugs/CA11-two-children-have-one-id.md) | Two children have one id, so `history` shows the wrong one. |
| [CA12](../bugs/CA12-a-delivered-message-is-refused-after-a-loss.md) | After its home is lost, the repeat of a delivered message gets `launch_ended`. |
| [CA13](../bugs/CA13-a-loss-makes-old-launches-new.md) | After its home is lost, an old launch passes `list --since`. |

## What is left

- These were seen, and the manual may allow them. A generator that a server still holds at the launch's end never runs its `finally`. One that a child returns runs it once for each `join`.
  If `main` fails for good, a held child's own error gives way to `Cancelled`.
- Not tried: a shortage of memory, power cuts, and a lost place that goes on serving behind a partition. Full, hung and damaged disks met only the project's own loads.
