# C6 (D12). Anybody could shut out every client, or stop a node, with no token.

**How it showed.** 4,096 idle connections filled every slot. Under a low limit on files they left none for the log, and unfinished headers took 1.7
GB.

Independent reviews of the commands and clients and of storage reported this bug before the round of fixes.

**Cause.** Slots went to whoever came first, their number ignored the limit on files, and each connection could buffer 400 KB.

**Fix.** Clients get at most half of the current limit on files, and at most 1,024 connections may have shown no token. A new connection displaces the
oldest of those, or the oldest of an owner who has more. Headers have 72 KiB.

**Test.** `connections_with_no_token_give_way_to_new_ones` in `crates/cli/tests/api/greedy.rs`.

**Cost.** During a flood, a client that takes over 250 ms to show its token may have to connect again.
