# K17. Nodes that are swamped again and again slow every commit

The simulator's random seeds found this bug. It lost nothing, and the work went on.

**How it showed.** The simulator's seed 7090198 with `--losses --credits` ended with "the work is stuck". It was only slow: the last launch ends 91.2 s after the storm, and the limit is 90 s.

**The cause.** Since [480](../decisions/480-waking-in-turn.md), a swamped node takes no turns and drops appends. Nothing told the leader when the node had room again, so it found the gap only after its next append or heartbeat.
That seed flushes every 4,800 bytes, so all three nodes are swamped after a few steps, and clear again within tens of milliseconds. One commit took 170 ms instead of about 20.
A real node holds over 70 MiB before it is swamped. We have not measured the delay there.

**What was tried.** With a limit of twelve flushes instead of four for a node whose memory is unknown, the work ended after 50 s. We did not keep that, because `serve` always knows its memory, so it would only have eased the test.

**The fix.** The node remembers the groups whose appends it has dropped. As soon as it has room, each of those followers sends its leader the answer to a heartbeat, which makes Raft send what is missing.
That answer promises nothing, and released nodes understand it.

**The tests.** `sim/src/regressions/swamped.rs`, and the seed.

**What is left.** The seed passed with that fix, but is late again since the later changes to clocks and room. Which of them did it is not traced. So it stays an expected failure, as in ca691e6b. The label now needs a cluster of three, whose nodes share every place.

**The cost.** One small message for each group whenever a node has dropped appends. Nothing changes for a node that is not swamped.
