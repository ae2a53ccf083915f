# L2. Children that read one large value killed all three replicas

**How it showed.** 1,200 children joined one agent, or read one row through `resource`. Each got its own copy of 2 MiB at once, in the outbox and in every checkpoint.

An independent review of places reported this bug before the round of fixes.

**Cause.** Applying a record made all the copies, and nothing counted them.

**Fix.** Large answers have flow control (`place/src/leader/answers.rs`). A join of a result of over 1 KiB is only noted, and the leader answers it in a change of its own.
It does that, and decides a large read from another place, only while less than 2 MiB of the owner's answers are on their way to that place. That place takes
one only while less than 16 MiB wait for their steps. A copy that an agent keeps counts in [the account of memory](H1-agents-that-keep-spawning.md).

**Test.** The two tests `many_agents_that_...` in `crates/place/tests/transcripts/room.rs`, and the cases `places:many-join-one`, `places:many-read-one-row`, `runaway:joiners` and `runaway:remote_reads`.

**Cost.** About 2 MiB of answers reach a place in each round trip. Records, states and packets have new fields.
