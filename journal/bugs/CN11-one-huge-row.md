# CN11. One huge row filled a node's memory before it was refused

**How it showed.** `select repeat('x', 500000000)` raised `ValueError` as it should, but the node's peak memory went from 71 MB to 1,084 MB.

A review of the driver found it.

**The cause.** tokio-postgres gathers a whole message before it passes it on. An array of `numeric` can also be ten thousand times larger as text.

**The fix.** The stream beneath the library fails at the head of a message of over 64 MiB. An array's text has the same limit.

**The tests.** `one_huge_value_is_refused_before_it_fills_the_nodes_memory`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** `execute` raises `ValueError` for such a row too, although it would have dropped it.
