# 140. What an ended launch costs

## The problem

The full night (2,000,000 agents, 600 places, 16 nodes) stopped after 1,880,854 launches with 57 GB on disk. `depot-0` refused every launch as short of memory, although no node used over 1.4 GB, and `stuck` showed nothing.

A small case shows the same. With three nodes under `ulimit -d 1500000`, and 12 places, `night --agents 100000 --state 256 --seed 1` stopped at 89,734 with the first release, and 3.2 GB on disk.

## The cause

The limit was the account of memory (`node/src/account.rs`), by way of the rule for launches in `leader/room.rs`. An ended launch counted for about 4 KB:

| | counted | stored |
|---|--:|--:|
| its arguments, in the registrar's claim | 1.1 KB | 1.0 KB |
| the same at its home, in case the registrar is lost | 1.1 KB | 1.0 KB |
| its outcome | 1.8 KB | about 0.6 KB, compressed |

These sizes are worked out from the workload. They give each node 1.8 GB of state, and `depot-0` 0.4 GB. A node of 8 GiB then has about 270 MB left, of which launches must leave 200, and an owner may hold
six times the rest. So the arithmetic stops `depot-0` where the night did. The log keeps five times its checkpoints, which explains the disk.

## The decision

- **Both copies of the arguments go once the outcome has two copies** ([141](141-two-copies-of-an-outcome.md)). That takes 2 KB from each launch. Arguments under 128 bytes are not worth the letter, and stay at the registrar.
- **A block of outcomes is compressed when it fills, and counts at that size.** A checkpoint used to compress it, at a different time on each replica, so it could not be counted. That takes 1.2 KB from the count of each copy.
- The second copy adds about 0.6 KB. A transcript with the night's sizes requires under 1.5 KB in all.
- `stuck` names each node at which launches are refused.

A block counts as at least a quarter of its plain size, because a loss recovery holds outcomes uncompressed. Otherwise results such as `"x" * 400_000` could fill a stand-in a thousand times over.

`night --agents 160000 --nodes 4 --places 150 --state 4KiB --crash-every 30`, on 32 cores, in alternate runs without link-time optimisation:

| | before | after |
|---|---|---|
| hops/s | 120,263, 131,655, 139,359 | 127,063, 129,206, 129,534 |
| CPU a hop, µs | 188, 181, 172 | 188, 185, 185 |
| peak disk, MB | 5,723, 5,728, 5,874 | 2,691, 2,777, 2,815 |
| peak memory of a node, MiB | 790 to 1,300 | 530 to 1,100 |

The changes were not timed apart. This night is too short to show the slowing of the full one, whose likely cause is that every checkpoint rewrites all of the above.

## What was not done

- **Lowering the account's weights.** They stand for real copies: a replica that takes a snapshot holds the packet, the new state and the write, besides its old state.
- **Batching the releases of arguments.** Of 600 places, a home and a registrar share about five launches in the whole night, so no delay would fill a letter.
- **Forgetting as the night goes** (`--batch-size`). The main job is one batch.
- **A smaller budget for the log.** Three times the checkpoints instead of five would save disk, and rewrite them more often. Outcomes should instead be written once, by the storage engine.
