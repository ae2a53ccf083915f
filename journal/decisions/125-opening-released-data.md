# 125. Old records are applied by frozen code, and the state is converted once

**The problem.** f37bc3b1 is released, and it refuses any format but its own. Nearly every fix that follows changes what a place stores. Worse, most change what a record *does*:
followers run the logic of launches and mailboxes themselves. If one replica applied a record with the released binary, and another applies it with a fixed one, they differ for ever.
A log's tail cannot be dropped or applied early, because the stored commit index may be too low.

**The options.**

| option | |
|---|---|
| Convert states and records as they are decoded, and gate each change of behaviour on the place's version | The first plan, and not built. Replicas convert at different indexes, so converting and applying must commute. Leases, provisional outcomes, blame for memory and the merging of output by arrival would all have stayed in the live code, each behind a gate. |
| Require a clean stop, with every log checkpointed | A killed cluster could not be upgraded, and the released binary has no such command. |
| Freeze the old state and its way of applying records | Chosen. The live code has no gate. It costs about 6,700 frozen lines, and 1,500 of conversion. |

**The design.** A replica holds a `VersionedState`. That stays of version 10, in checkpoints and snapshots too, until the first newer record. A new leader converts as its tenure begins, since no old record can follow then,
and writes a `Change::Version` so that its followers convert too. All replicas thus convert the same state. The conversion names every field, so a change to a live type does not compile until someone has decided what old data means.

A log with no checkpoint does not say which release began it. We first thought to start from today's state, and fall back at a first record of version 10. But a replica may take a checkpoint before that record commits.
So every log starts from the version 10 state, and every test of a cluster runs the conversion.

Nothing on disk is rewritten. A node reads all its data, raises the format in `identity.json`, and only then writes. The file `release` is not synced, so an old format alone now keeps a log from being set aside as senseless.

**What we found.**

- Sums of `size_of` decided when a launch was stopped and when a session lost its answers. They are now constants.
- The conversion counts bytes afresh. Before any live type had changed, it gave the release's bytes exactly for every place of four saved clusters. In the fifth, which had lost places, five states differed. We did not trace which count.
- The saved clusters were first given new ports by editing `cluster.json`. Every test hung, because the stored map has the addresses. Each now waits for its own block of ports.

**How far the frozen code is trimmed.** The compiler's list of dead code took out all that only a leader or a reader used. We kept the packed rows, because a tree of small rows takes several times the memory,
and a node holds all its old states at once as it starts. We kept the counts and the compression of outcomes, a few hundred lines, because with them the frozen code can be compared with the release byte for byte.
It gave the same state after every record of 1,071 logs from the release's transcripts, which have 37 of the 38 kinds of change. 944 of them are a test.

**The next version needs no frozen copy.** There is now one version number, which the map names. The greeting has a range, and seven structs end in an empty list of options (`place/src/common/version.rs`).
The map has none, because its bytes begin with the number of their format, and converting it takes 30 lines. Nothing raises the map's version yet.
