# SP1. `table drop` swallowed the writes of a running step

**How it showed.** A step moved 100 rows to an empty table, which was dropped meanwhile without `--force`. The agent was `done`, and the rows were in neither table.

An independent tester (a model) found it.

**The cause.** `put` and `delete` noted no read, so the gate saw no conflict. Applying a write to a missing table did nothing.

**The fix.** A step notes each table that it uses, and the bindings if an answer depended on them. The gate checks both. A write to a missing table stops a leader, and from format 14 any replica. Release builds also check what a step says of the row that it replaces.

**The tests.** `crates/place/tests/transcripts/gate.rs`.

**What it cost.** A lookup for each table of a step on a worker, and for each row that a step reads and then writes. It was not measured.
