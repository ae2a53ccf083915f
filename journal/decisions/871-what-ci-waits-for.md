# 871. What CI waits for

## The problem

Tests of real processes fail when they are starved, and nothing recorded whether they were. A rebuild in the profile `quick` took 1,033 CPU-seconds, and a whole run about 20 minutes.

## What was built

- `quick` is incremental. A whole run still turns that off.
- Two threads of the runner record the run-queue delay and the time of a small sync. The report gives both for the three minutes before each failure.
- `.ci/run --quick` runs only what is deterministic.
- 97 language cases run in the machine alone, in about 5 s together.

## Where the time goes

This was one run from a fresh clone on 32 cores, with other work on the machine. It took 30:40.

| stage | CPU-seconds |
|---|--:|
| `seeds` | 12,500 |
| the five builds of the workspace, and clippy | 10,400 |
| `cases` | 4,600 |
| `test-rest`, `test-sim`, `slots` | 3,800 |
| four runs of the harness | 3,200 |
| `planted`, with its build | 2,600 |
| `test-nodes` and the rest | 2,900 |

That is 40,000 CPU-seconds, or 21 minutes of 32 cores. So no order of the stages reaches 20 minutes: work has to go. The simulator's profile is flat, with 8% in copies and 9% in the allocator, so a build from a profile is the next thing to try for it.
The deterministic tests are 3,800 CPU-seconds before their build, and `cargo test` runs one program at a time, so the quick tier is not known to meet its five minutes.

## A wrong guess

In the next run three cases failed, all of which move much data. The load average was 300, so the first guess was that tests at niceness 15 kept the nodes from the cores. A trial did not bear that out: beside 96 spinning processes, a sleeper waited 0.05 ms at niceness 15 and 0.23 ms at idle priority.
The new report then showed the cause. The run-queue delay had been under 2 ms, but a sync had taken 111 to 165 ms on average, against 3 to 24 in the run before. Another run of real nodes had shared the disk.

The change that the guess led to is kept: `seeds` waits for `cases`, and the other deterministic stages run at idle priority. It was not measured by itself.

## The cases that write most

On a machine whose disk writes about 500 MB/s, `wakeups:remote_reads` and `wakeups:pairs` missed their limits of 180 s and 120 s. They had started first, beside the builds and the other large cases. `wakeups:corrections` took 210 s, against its usual 70.
All three launch at one place, and the admission of launches had just changed, so we suspected that. But side by side on a memory file system, `remote_reads` took 97 s before the change and 98 s after it.

A case of that group writes 2 to 17 GB, at up to 200 MB/s, and the runner counted a case's space but not its rate. The group is now a stage of its own, after the other cases, with eight cores.
There `remote_reads` still took 174 s, with the disk 90% busy, so the three at one place have a further stage, beside no other real nodes. No limit or workload has changed.
That the disk starved them is likely, and not proved: a sync took 10 to 15 ms on average before the two failures.
