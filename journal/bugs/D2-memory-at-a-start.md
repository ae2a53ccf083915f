# D2. A node needed several times more memory to start than to run

**How it showed.** Nodes that ran in 850 MB needed up to 2,900 MB to read their logs, so one power cut could keep a healthy cluster down.

An independent review of storage reported this bug before the round of fixes.

**Cause.** A start copied every item of the log into memory before it applied any, and a log may hold entries of four times the size of its state.

**Fix.** A start builds only the index at first. It then reads one group at a time, and applies the committed entries as it reads them (`node/src/condense.rs`). For that the
commit index is now stored after every 256 KiB of entries. The same nodes ran in 750 MB and started in 698 MB.

**Test.** `a_start_applies_committed_entries_as_it_reads_them` in `crates/server/src/log/tests/small_disk.rs`, and the case `disks:restart-memory`.

**Cost.** Live items are read twice at a start. A follower that is far behind a restarted leader is sent a snapshot.
