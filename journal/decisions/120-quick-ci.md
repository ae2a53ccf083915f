# 120. CI runs its stages side by side

## The problem

`.ci/run` took 58 minutes on 32 cores, because it did one thing at a time. It built the simulator fifteen times for the planted bugs, and ran ten cases at once,
although most of them sleep. The simulator's expected failures were compiled in, so each change to the protocol cost two release builds.

## The choices

| question | chosen | not chosen |
|---|---|---|
| What schedules the stages? | A short Python program, with priorities and a count of cores for each stage. | `make -k -j` counts every job as one core, and gives no table of times. |
| What runs the Rust tests? | `cargo test`, as in the README, three times at once. A runner gives each a share of the crates. | `cargo nextest` would overlap the test programs too, but every user would have to install it. |
| How do planted bugs share a build? | A guard that is read at run time, in a copy of the tree. | Guards in the source, behind a feature, would put fourteen bugs where people read the protocol. |
| How are the patches applied? | By their text, each to the untouched file. | `patch` had been applying some with fuzz, to lines whose context had changed. Two bugs are at the same line, so each would spoil the other's context. |
| How many cases run at once? | As many as fit, by costs that the runner measures. | A pattern of names had chosen the large ones, and ran two at a time. |
| Which Python files are new? | All that a list does not name. | Asking git fails in a shallow clone or an archive. |

None of the options in the last column was built.

## What was measured

These ran on a machine of 32 cores whose load average was 35 to 90, so they are upper bounds.

| piece | cores | time |
|---|--:|--:|
| The 313 cases. They add up to 4,140 s, and the longest takes 213 s. The same 21 failed as before. | a budget of 6 | 10 min |
| The planted bugs, with their build. All 14 were caught, within 92 seeds. | 8 | under 4 min |
| One `cargo test`, after its build | 10 | 10 min |
| The Python package's tests | 10 | 5 min |

**A wrong guess.** The first version ran one `cargo test`, on the ground that the seeds would fill the cores that it left idle. But it was then the longest stage by five minutes,
because several of its programs have a single test of a minute. So it was divided into shares.

The first whole run, at 25c6816d, took 18:57, while other work shared the machine. The builds took 5:19, and every test of real processes had ended by 13:03.
The 13,945 seeds end last, because they get only what is left. So the total is bound by CPU, and each new line of seeds adds to it.
The second run took 14:15 with its builds already done, of which the seeds took 13:47. A fresh clone therefore has about a minute to spare.
