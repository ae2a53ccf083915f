# Pairing an agent's state with corrected code

## The problem

[The first translation](232-corrected-code.md) paired old and new objects by position, took the first candidate that it met, and let the agent's copy replace the whole new object.
Testers found eleven ordinary corrections that ended `done` with a wrong result. Its random test edited only the statements of functions, so it saw none of them.

## The options

| option | outcome |
|---|---|
| Refuse any change to a top level | Not built. It refuses a corrected constant, or a missing key that is added. |
| Run the agent again from its start, with the old answers | Not built. Nothing keeps those answers. |
| Have the compiler give objects lasting names | Not built. Agents that are already held have none. |
| **Collect all candidates, pair only where there is one, and merge by key** | Chosen. It needs no new format. |

An object with an identity follows its name, even if its contents were corrected. A value stays as the agent read it, because the agent may have booked it. A frozen dataclass or
a named tuple may be meant either way, so an agent that holds a corrected one is refused.

## What failed

- Running `__hash__` above the agent's own frames let its exception unwind into them. The frames are now set aside.
- Recognising every list's items by their contents lost the decimal context, which the library keeps in a list of one item. There, and only there, the position counts.
- Treating the parts of a `Fraction` or a path as the author's data refused a changed constant.
- The check of `__slots__` refused the deletion of a field. The seeded test showed that in 4 of its first 600 corrections.

We do not refuse a new first value for every global that some function assigns, although an agent that gave it back its old first value cannot be told from one that never touched it.
That would refuse `total = 0` in place of `total = "0"`.

## How it is checked

`crates/conformance/tests/migration/edits.rs` renames, reorders, adds, removes and moves things, and compares each result with a fresh run of the new code. It also lists the edits that must be accepted,
so refusing everything does not pass.

| of its 360 corrections | right | refused | another result |
|---|---|---|---|
| the first translation | 86 | 104 | 170 |
| this one | 246 | 114 | 0 |

The test was changed between the two runs, so 54 of the corrections differ.

The price shows in `random.rs`, which rewrites many similar statements on both sides of a wait at once. Of its 627 retries, 424 were accepted, and now 373 are. In the others,
a statement that was removed on one side resembles one that was added on the other, or a new call resembles the one that waits. Comparing statements only by what they call accepted 366.
