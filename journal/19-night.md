# 19. The night and its checker

[docs/night.md](../docs/night.md) says what it does. It must check 70 million findings exactly, and cost little beside what it measures.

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
