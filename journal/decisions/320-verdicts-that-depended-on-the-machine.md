# 320. Tests whose verdicts depended on the machine

## The problem

CI failed in a fresh clone after it had passed here. A test program had ended itself, and the output named no test.
CI now ends with each failing test and its message, or with the last lines of a program that died.

## How we looked for others

We read every use of a clock in the crates that CI tests at low priority. Then we ran the tests of real nodes at a load average of about 70,
while pausing each node for 0.9 s about every 10 s. Two of 376 failed.

| test | what it depended on | now |
|---|---|---|
| Two transcripts of linear time | 20 s on the clock, and a ratio of two such times | The same limits, on the thread's CPU time |
| CPython as the oracle | 30 s on the clock | 30 s of CPU time |
| `each_agent_prints_what_the_reference_says` | The order of a folder, because the programs shared a table. We found it when a new program left rows behind. | Each has empty tables. |
| `what_a_caller_holds_goes_to_no_other_place` | See below. | The same bounds |
| `a_step_that_hangs_its_nodes_own_thread_...` | It did not end in 120 s. Its nodes must each use seconds of CPU time in turn, which is the likely cause. | Unchanged. It passed in three runs without pauses, at load averages of up to 150. |

`what_a_caller_holds` counts bytes on the wire. We paused its nodes about a third of the time.

| change | runs that passed | what the others showed |
|---|--:|---|
| No failover: `failure_timeout` is a minute. | 9 of 16 | Six lacked a MiB. A node that is short of CPU sends the third copy later, and the agent had left. |
| Also, the agent stays until two copies have been sent. | 9 of 12 | Up to 30 KB over the bound. The padded pings of a search for a detour are the likely cause. |

Our first guess, that only elections mattered, was wrong. The test still assumes that nodes are not frozen again and again.

## Cores

The four runs of the harness had 6 cores set aside, and one alone uses 7 to 10 ([242](242-failures-now-and-then.md)). They now have 20, so most begin when the cases end.
CI prints the cores that each stage used.

## Still unexplained

| failure | what we tried |
|---|---|
| `known:removal-beside-an-empty-disk` once stalled. | 30 more runs held, with nodes paused at random. |
| Seed 21000044 once failed. | Its violation was not recorded. It passes at ec7a2887, and 500 new seeds of its line showed only known issues. |
| One night with money, clerks and errands ended with no report. | Its error was not recorded. 63 small ones ended well. |

## The nine fault tests

We read the causes in [114](114-how-the-fault-tests-differ.md) again. None has gone since [241](241-restoring-the-fault-tests.md), so no more was restored.

| tests | the cause |
|---|---|
| The harness's operator, `writes_apply_once_...`, `SURVIVES_ONE` | K2c and R14d, for which waiting is the only safe course. |
| The forced removal in `members.rs` | K2, after a reboot. The unforced one stands beside it. |
| The owner's repeat, the three empty disks, `can_go_on` | Two bad disks, which are beyond the promises. |
| `Output::Forked` | A disk from before its group grew from one replica must be set aside. |
