# 1260. A second reading of the tests that changed with the fixes of DA1 to DC2

An independent reader (a model), which wrote none of these changes, read the tests that [the testers' leads](../bugs/DC-leads.md) listed as unread, a new case, and two commits that moved tests and promises.
It built nothing, so it ran no Rust test and no planted bug. Its own mends have had no second reader.

## Weaker or unsteady, and mended

| test | was the old test wrong? | what was lost | the mend |
|---|---|---|---|
| `sessions.rs`: the test of floats lost six statements | No. They went with a fix that was undone. | Four go through `values` or a short float, which cases cover. Nothing covered `coalesce($1, 0)` or `unnest`, which the known issue names. | Two cases in `shared_parameters`, which are expected to fail. Both fail on release 0.4 too. |
| The judge of a repeated deletion | Yes, as [1190](1190-a-second-reading-of-changed-tests.md) says, and the change made it stricter. | It still took any first try with the same arguments. `loads/drops.py` drops one table twice, so a try of the first drop excused a table that had vanished before the second. | Only a command's own tries count. `doctor.py` has the falsehood. |
| `filled_disks.py` | Yes. The nodes gave room back. | Its assertions are the same. Its last look at the scene now waits up to 30 s, which can fail a sound node but pass no wrong one. But its control failed in 2 runs of 4, because the filler's one large write met the nodes' own. | It fills a megabyte at a time. The control then still named one node in 2 runs of 27, at a load of over 200. Waiting for each node to have the rows did not cure that. The case also took a node that `status` called down for a healthy one, so it now reads a `status` that every node has answered. It then held in 12 runs of 12, which does not show that this was the cause. |
| "Keep one list of promises" | No. | No number was lost. Eight clauses were: the later of two lines of JSON wins (P49), an unbinding ends a call (P181), a pass ends with its token (P112), a failed relay is avoided (P124), leaders return (P125), a replacement is no bad disk (P127), what the probes say (P147), and a node with unread errors still stops (P161). | They are back. |

That commit also narrowed three rows, each to what the manual already said: damaged data may be deleted when the disk is short (P115), a node has under 90 series and not 80 (P104),
and a change to a schedule needs `once` (P98, where the page on the API contradicted itself).

## As strict

| test | was the old test wrong? | verdict |
|---|---|---|
| Two controls of DA4 became expected failures | No. | Both fail on release 0.4, so that is no regression, and two new controls took their places. [1220](1220-a-float-is-a-float8.md) has since added a cast to one of those, whose earlier form fails on 0.4 too. |
| `a_missed_tick_counts_as_a_failure_…` | Yes. It let a tick that had not begun run without a token, which is DA6. | The same assertions. A new test has the tick that has not begun. |
| `parallel::steps_in_lanes_do_not_pass_an_older_one_…` | No. | The limit on series and all three numbers grew fourfold. The plain step still comes after the first 256, and three turns still end before the last visitor. |
| `nodes_whose_packets_wait_behind_a_backlog_…` | It is new. | Seeds that are added can only add violations, and it fails unless both paths are reached. The history has only its last form, so it cannot show that no seed was dropped. |
| The planted bug `keep-what-left-during-a-flush` | No. | It skips the same insertion. |
| The planted bug `keep-an-old-range` | No. | A cached range still misses every flush of its rows. Whether the profile `flushes` still catches it was not tried. |
| "Share the scenes that several cases had copied" | No. | The four cases that left `lost_ticks.py` are in `schedules.py`, where their six functions and their program are the same. The other scenes moved unchanged. |

## A later change

| test | was the old test wrong? | verdict |
|---|---|---|
| `wakeups`: the gate's row holds a time ([ED9](../bugs/ED9-a-gate-raced-with-its-own-storm.md)) | Yes, in its scene. Its own write raced with the load that it set off. | As strict. The counts, sizes and limits are the same, only the small children sleep longer, and the large agents wake closer together. A write amid the wakeups was met only by chance, and is now not met. `wakeups:timers` ignores the time and wakes every 30 s, so its write can still fall among the wakeups. It was read, not run. |

## Four more

Another reader (a model), which wrote none of these changes either, read them and the code behind them.

| test | was the old test wrong? | verdict |
|---|---|---|
| `transaction_blocks_that_run_side_by_side_share_no_time` expects 4 rollbacks for 90,000 readings, not 3 | Only in its count. Three was right until a block began to get an empty ticket when the next free time is over 50 ms ahead. | As strict: the count is still exact, and the 270,002 times must still differ. The count changed in a commit about something else. The extra rollback was traced by reading, not by a run. A second ticket has 100,000 microseconds, so only an empty one can be outrun, and that needs a claimed span or a floor. No block claims a span, but **its replay does**: `step/block.rs` calls `now()` for each reading before it takes the receipt's, so the replay outruns its own ticket by 90 ms, and a later block's turn can fall in those. So a wide block costs its place the time twice, which no answer needs. A floor is the other candidate, since `Clock::observe` takes a ticket that is over 100 ms ahead for a clock that was put back. |
| Two tests of floats in `sessions.rs`, and `changed_floats:fee-control`, now write `$1::numeric` | No. Each expected the exact sum, which is the right one. | Weaker, since the product is: [1220](1220-a-float-is-a-float8.md) gave up `total + $1` to get `3.0 * $1` back. The expected values are the same, and the form that was lost is in `changed_floats:rounded-by-a-fee`, which is expected to fail, and in the known issues. `where one = $1` still has no cast. A new test holds 17 other forms to what a `float8` gives. They were read, not run. |
| `a_revocation_is_not_confirmed_while_only_a_part_of_the_metadata_group_has_it` | Yes. It required the wait that [KB22](../bugs/KB22-tokens-waited-for-a-lost-zone.md) is about, where the promise needs only that nothing is confirmed. | As strict. It fails on exit 0, and if the message claims that the token is revoked, and it now checks the three names. Each later try must exit 1 too. One thing differs: the first command's own change need no longer reach n4, since a repeat may bring it. It was read, not run. |
| The block in `attempts.rs` that holds 150 MB reads the time four times, not six | No. Release 0.4 ran that block once, and the test saw a cost of the fix of [PY2](../bugs/PY2-rows-keyed-by-the-time-overwrite-each-other.md). | As strict about memory and replay: the sizes, sleeps and assertions are the same, each of the three rounds still reads a clock, and each clock is read twice. But the workload was changed to fit the product. The second run is in the changelog, and `readings.rs` counts it. With a first ticket of 64 microseconds, the old test should hold again. It was read, not run. |
