# 1212. The limits, tried at ten times their size

The fixes for memory had been run only at the sizes that first showed their bugs. These are single runs of an optimised build,
on three nodes with hosts of 1 GiB. The machine had a load average of 100 to 260, so no time here means anything, and the
long runs could not finish.

| what | reached | largest node |
|---|---|---|
| 100 plans at once, of 10,000 lines each | all 1,000,000 launches ended | 373 MiB |
| 120,000 launches that fail with a child, 600 places | 49,760 had ended when the script's time was up | 432 MiB |
| One launch that cancels 200,000 children, 600 places | it had not ended after 100 s, and no node had died | not recorded |
| A year of hourly batches, kept, each with a launch at 600 places | 800 of 8,760 | 190 to 340 MiB, with no trend |
| The same, forgotten, with random names of 240 bytes | 1,440 of 8,760 | 140 to 210 MiB from the 500th on |
| 0.4 in a loop of crashes after 20,000 cancelled children, then this build | it served, and the launch ended | 177 MiB |
| 0.4 in a loop of crashes after 540 kept batches, then this build | it served with its data, and took launches after `upgrade finalize` | 931 MiB |

So a whole year has not been run. The last row is close to the limit, and a cluster with more batches may need larger hosts for its upgrade.

Launching 1,200 to 1,600 agents at once that each print or return 500 kB took a node to between 724 and 923 MiB. None was killed. We did not find what holds that much.

The simulator's check of headers now covers runs with losses too, and `--many-places` gives a run 200 places.
Of its first eight seeds, one was stuck: the profile had left the always-full place among those that workloads visit. That is mended, and the seeds have not been run since, so the suite has no line for it yet.
