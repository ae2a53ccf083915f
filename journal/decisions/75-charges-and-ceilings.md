# Charging for keys, huge allocations, and ceilings on budgets

[Journal 74](74-a-backstop-for-steps.md) describes the two programs that stopped a cluster. This entry is about their direct causes.

## Keys

Looking a key up charged for its strings and tuples, but for a frozenset only one unit a member, although the hash visits every member's contents.
I read the rest of the hashing code for work without a charge, wrote 27 loops, and gave each 6 s of CPU time on the old binary. Eleven were still running then. A correctly charged loop
ran out of fuel in under 4 s. The eleven had five causes:

| work that was nearly free | now |
|---|---|
| Hashing the members of a frozenset | Each member is charged as a key. As in the hash, only the outermost frozenset's members are visited. |
| Comparing nested frozensets, which looks each member up | Each lookup is charged, and so are the bytes that are compared. |
| Building the index of a table that was copied or compacted | The copy or the compaction pays for hashing its keys. |
| Scanning a dataclass's attributes for each field | A unit for every four attributes and field. |
| Taking apart a large stored tuple, to compare it with a number | It is not taken apart. |

All 27 now end with a report. The slowest took 9.8 s of CPU time for the default 150 million units, on a loaded machine.

Building an index cannot be charged when it happens. An image holds no index, so the agent could tell from its fuel that it had hopped. That is why the
operation that drops the index pays in advance.

My first fix for the last row charged for the stored tuple. The test that compares the two tiers of the interpreter failed: the fast tier relies on a lookup of a small
integer or a short string costing nothing. Avoiding the work was right, and charging for it was wrong.

Three things are still undercharged, and are left to the backstop: keys that were crafted to collide under the fixed hash function, the index of a table with large keys that is
built again after each hop or after the collector shrinks it, and a hand-written `__hash_fields__` with very many names. I found these by reading, and did not run them.

## Huge allocations

The machine checks every allocation against the budget, so the abort needed a budget that was larger than the host. I considered asking the allocator with
`try_reserve`. But with overcommit it grants far more than the host has, and the kernel kills the process when the memory is filled. So a node now cuts each
budget to a third of the least of its physical memory, its control group's limit and its `ulimit`. A third, because an agent that runs away uses about three times its budget.
It never cuts below the default, so a program with the default budget means the same on every host. The report says when the host was the limit.

`[0] * n` and its like were also paid for only after they were filled, so a short step could fill its whole memory budget on the node's own thread. Anything
over 1 MiB is now refused first if the remaining fuel cannot pay for it.

## Ceilings

Ceilings are part of a token's grant, so they are in the cluster map, and every node checks them without asking another. A setting on each node would have let nodes
disagree, and one setting for the cluster would not let the operator trust one owner more than another. The defaults are ten times the default fuel, children and mailbox, and 1 GiB of memory.

A launch above a ceiling is refused. Lowering its budget silently would have failed its agents later, with advice to raise a flag that had no effect. The `waypoint` command
used to send the default budget explicitly, which a low ceiling would have refused, so it now sends only what was given.
