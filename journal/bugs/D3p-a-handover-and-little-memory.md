# D3p. A large handover can abort nodes that have little memory

**How it showed.** Three nodes ran under `ulimit -d`. With 2 GiB each, 230 MB of results at one place and rows elsewhere, `place retire` aborted one node. With 1 GiB each, a handover of 150 MB aborted two.
They came back when they were restarted.

A review of the operator's tools found it, together with [D3m](D3m-a-successor-without-room.md).

**Cause.** A handover was one letter. It was copied into a packet, a record, the log's write and a checkpoint, and on shared nodes the retiring place holds it meanwhile too. No account counts those copies.

**What was tried.** We measured it, to add memory to the check that D3m's fix makes. On nodes of 1 GiB, a handover of 100 MB worked. One node's data segment rose from 394 to 929 MiB, but it never had more than 451 MiB resident.
On nodes of 512 MiB, a handover of 56 MB stopped all three. So a limit that is safe under `ulimit -d` would refuse handovers that need under half of a real host's memory, and we did not add one.

**Fix.** A handover goes in parts of about 2 MiB, one at a time, and the successor flushes them as they come ([172](../decisions/172-a-handover-in-parts.md)).

**Test.** `a_handover_goes_in_small_parts_and_outlasts_the_leaders_at_both_ends`, in `crates/place/tests/transcripts/small_successors.rs`. It replaces an expected failure that asked for a check of memory. The case `store:handover-beyond-memory` bounds the memory of real nodes.
