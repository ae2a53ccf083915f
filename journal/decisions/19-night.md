# 19. The night and its checker

[docs/night.md](../../docs/night.md) says what it does. It must check 70 million findings exactly, and cost little beside what it measures.

## Decisions

**The cargo is made inside the agent, from a seed.** `randbytes` is cheapest, but then the checker could only compare two digests that
the runtime had both computed. Sending it in the arguments doubles it as hexadecimal, and stores that on two quorums before the first
hop. The first generator was a chain of SHA-256s, which was guessed to take 0.3 µs a hash. It took over 1 µs, since `sha256()` is a
class in the agent language: 0.52 s of CPU to make and digest 14 MB. A congruential generator with a 512-byte state takes 0.08 s, because
big integers do the work, and `xz` cannot shrink its output (ratio 1.0001). The same 14 MB of `records` takes 0.39 s. For a mean agent
that is 2 and 11 µs a hop. Both generators were tried before the first commit.

**A record is sized by its image.** Three strings of 20 digits made a line 94 bytes, and 16, 16 and 14 made it 73, since a short string
has no object of its own. Three of 16 are close to 80. `crates/night/tests/agent.rs` weighs every hop's image, so that a change to the
format cannot quietly change the workload.

**Chains are merged runs.** Keeping all findings to sort them needs about a gigabyte. A sum of hashes is small, but is not exact and cannot say
what broke. A frontier with a map of early findings grows without bound behind one slow agent. Merging consecutive findings into runs
leaves at most one run for each visit of an agent in flight. This was settled by argument.

Fed 2,000,000 agents over 600 depots (69,989,607 findings, `mix`, `blob`, shuffled in windows of 10,000), the checker took 1,120,000 hops a second
on one thread, and the whole test process peaked at 156 MiB. With `records` (50,000 agents) it took 460,000. The launcher makes launches for 2,200,000.

**A named cluster is restocked, and must be idle.** New keys for each night would grow its tables for ever. Reusing them means that an
interrupted night's agents could break the next one's chains, so a night refuses to start beside other agents.

## The first nights

20,000 agents, 600 places, `mix`, 5 nodes and 3 replicas on one machine, with a release build of `8de555b` plus the change that became `2f89bd3`.
Two or three nights ran at once, beside builds and simulations, at a load of 55 to 80 on 32 cores. **The rates are not a baseline.**
Each night had no violation and no failure report.

| shape, seed | crashes | seconds | hops/s | longest stall, s | CPU a hop, µs | disk a hop, KiB | peak memory, GiB |
|---|---|--:|--:|--:|--:|--:|--:|
| `blob`, 1 | one every 10 s (9) | 97.5 | 7,185 | 13.1 | 693 | 51.6 | 1.1 |
| `records`, 2 | one every 10 s (16) | 164.5 | 4,254 | 51.9 | 863 | 56.8 | 1.0 |
| `blob`, 3 | all at once | 147.8 | 4,747 | 9.7 | 923 | 62.9 | 0.8 |
| `records`, 4 | all at once | 151.3 | 4,643 | 11.7 | 988 | 66.6 | 0.8 |

The default night took 6.1 s, and 20.5 s when pinned to two of those busy cores.

**What failed first.** Seeds 1 and 2 both stopped for good within three crashes. The first guess was a deadlock between launches that had just been
fixed; seed 2 stopped again without it. `status` showed a restarted node still down, and its main thread had used 27 s of CPU to open a 2.6 GB log.
The engine reads a whole batch for each entry, so reading group by group read the log once for each group. `2f89bd3` reads in the order of the files.
It was tested together with `4b0f88e`, which keeps the log smaller, so the share of each is not known.

In the first run of seed 1 a node also aborted, in the engine's `must_rewrite_append_queue`. The shared disk was nearly full, which is the likely
cause, but the panic's message was lost and it did not happen again.

**Still wrong.** Stalls of 13 and 52 s are far more than one failover. In the longer, 34 places had no leader with only one node down, and 9 of
them had all three replicas up. The cause was not found; a restarted replica that is still catching up when the next node dies is the suspect. A node's
data also reached 2.7 GB during crashes.
