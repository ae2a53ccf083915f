# K17. Nodes that are swamped again and again slow every commit

**This is open.** It loses nothing, and the work goes on.

**How it showed.** The simulator's seed 7090198 with `--losses --credits` ended with "the work is stuck". It was only slow: the last launch ends 91.2 s after the storm, and the limit is 90 s.

**The cause.** Since [480](../decisions/480-waking-in-turn.md), a swamped node takes no turns and drops appends. Nothing tells the leader when the node has room again, so it finds the gap only after its next append or heartbeat.
That seed flushes every 4,800 bytes, so all three nodes are swamped after a few steps, and clear again within tens of milliseconds. One commit took 170 ms instead of about 20.
A real node holds over 70 MiB before it is swamped. We have not measured the delay there.

**What was tried.** With a limit of twelve flushes instead of four for a node whose memory is unknown, the work ended after 50 s. We did not keep that, because `serve` always knows its memory, so it would only have eased the test.
A follower could ask for the dropped entries as soon as it has room. That was not built.

**The test.** The seed is in `crates/sim/expected-failures`. Work that takes over 90 s still fails a run. It fails as K17 only if it is late by less than the time for which two nodes were swamped at once, and the audit then passes.
Here they were for 15.8 s.
