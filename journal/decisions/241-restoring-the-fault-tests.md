# 241. Restoring the fault tests

## The problem

[Decision 114](114-how-the-fault-tests-differ.md) lists nine tests that are less strict than they were. Five later commits had changed tests with no second reader.

## The commits

| commit | what reading it showed | now |
|---|---|---|
| 6da82960, 1e14bf9d | A seed was excused for "the work is stuck", which any stall would match. | The stall was the simulator's own ([K14c](../bugs/K14c-an-added-place-never-starts.md)). The seed must pass, and a violation is again matched whole. |
| 5b56989e | It dropped the transcript of [K3t](../bugs/K3t-frozen-behind-a-lease.md). Put back, the transcript failed: the fix had gone with the leases. | Both are back. |
| 5b56989e | It no longer requires that an added place gets a copy of a silent launcher. | Left so. A launcher must be known at two places, and another transcript requires that. |
| b7db3162 | A repeat at another place must now be refused as a conflict. It must still run nothing. | As strict. |
| 300c5519 | A parser of 40,000 turns that releases no view used to pass, and now stops with `Unsupported`. | Still weaker. It is a documented refusal, and gives no wrong answer. To allow it again needs a search that is not quadratic. |

## The nine

[Bookmarks](190-bookmarks.md) removed K2 for a process that is killed. That was a cause of two of them.

| test | now |
|---|---|
| The harness's operator | It no longer forces a removal because of a later kill, cut or bad disk. It still may after an earlier fault of the episode (K2c), or beside a pause (R14d). |
| The unforced removal in `cluster/members.rs` | It passes. The forced one follows a reboot. |
| `writes_apply_once_...`, `SURVIVES_ONE` | Unchanged, because K2c remains. |
| The other five | Unchanged. Their old forms were wrong, or demanded more than is promised. |

The planted bug `read-without-a-quorum` had come to be caught by the format of its answer. It is now caught by a stale read again.

Bookmarks made the power cuts of the cases unlike real ones, because the machine's memory survived them. Each cut now deletes the bookmark.
