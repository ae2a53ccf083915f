# DS9. A table could take a bound name

**How it showed.** After `table create`, agents at one place read an HTTP service, while clients saw the rows.

An independent tester (a model) found it.

**The cause.** Only `resource bind` looked at the other kind of name.

**The fix.** A place refuses such a table. The server asks every place first, so that a refusal leaves no table behind.

**The tests.** `crates/place/tests/transcripts/gate.rs`, and `crates/cli/tests/cluster/tables.rs`.

**What it cost.** One more question to each place. While one is unavailable, `table create` makes the table nowhere.
