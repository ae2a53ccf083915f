# D12b. A node stopped if its log could not open a file because the process, or the host, had too many open.

**How it showed.** With every descriptor in use, the log's next write failed, which stops the node with the advice to replace its disk. Strangers can no longer bring that about, but another program on the host can.

Who found it was not recorded.

**Cause.** Every error but a full disk counted as a failure of the disk.

**Fix.** The log waits and tries again, and warns once. If that lasts, the node hands over its places as it does for a hung disk.

**Test.** `the_log_waits_while_the_process_is_out_of_files`, in `crates/server/src/log/tests/out_of_files.rs`.

**Cost.** None.
