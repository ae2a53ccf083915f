# Leads from the testers of the changes for speed, and of the fixes before them

Independent testers (models) left these. Only one section is confirmed on real processes. At first their machine had a load of 85 to 210, and the two who tested the changes for speed had about 12 minutes of running servers.

## What held

- **The store:** 15,665 scans, 183,451 gets and 324,739 reads by agents matched a model, through 73 faults and 78 dropped tables. No store was much over 100 MB, so trimming and the tighter steps of thrift were not reached, and no backup was restored.
- **Nodes:** 11 recorded runs with 217 faults and 693,300 steps at busy places broke no promise. Nobody confirmed that the beat, the heavy leader's thread or the steering of workers was active in them. No rolling upgrade ran on that build.
- **On 22a3c9ae, at a load of 18 to 52:** 10 recorded runs with 704 faults broke no promise. They had 3,278 ticks, rolls from 0.4 and back, and about 618,000 steps at busy places. `status` took at most 3.9 s, and `list --label` 10 s. Starved runs had shown 7.4 s, missed ticks and a `list` of 150 s.

## Confirmed on 22a3c9ae

- [DC1](DC1-status-outlasts-its-bound.md) and [DC2](DC2-a-waiting-tick-keeps-an-old-ceiling.md).
- **PY10's first script hangs again** (2 of 2, in its fifth and seventh run). The project's own test of it passes. It is not traced.

## To repeat on a quiet machine

- 15 of 32 backups took over 60 s. Some said that another backup was under way 40 s after that one was killed, where the manual says 10 s.
- One night with a kill every 8 s had a hop of 27 s. Busy loops on the same cores gave as low a rate with the old build too, but no such hop.
- `from_0_4_under_a_night_of_its_own_client` failed once, at a load of 250, when `upgrade finalize` took a node for down. `offline::a_region_that_is_down_…` failed once at 178, when no node answered `list`.

## From reading

- LZ4 leaves rows of hex or base64 plain, so trimming never recompresses them, and they may fill a disk sooner than before.
- After 2 MB of plain data in a file, `Tree::list` can skip compressible rows that follow an incompressible one.
- `Lanes::next` looks only at a tenant's oldest ready lane, so `cancel --kill` may wait while that owner rests.
- The beat widens by 2 ms a window in which a command to the metadata group, made under an old map, can pass `must_ignore`.
- A worker that times out while it is being woken can stay confined to some cores.
- `Spans::reruns_end` is shared by all owners, and does not shrink when a batch is killed.
- One slow clock of two may make skipped ticks due again.
