# C4. An owner could stop all writes with 21 slow connections, even after its token was revoked.

**How it showed.** Seven announced bodies of 40 MiB at each node, sent a byte at a time, made every other request with a body wait without limit.

An independent review of the commands and clients reported this bug before the round of fixes.

**Cause.** A body reserved its announced size from one shared allowance, before any of it had arrived.

**Fix.** The first 64 KiB need no reservation. The operator has an allowance of its own, and an owner a share of another. While memory is wanted, a
connection whose client has stalled is closed. So is every connection of a revoked token.

**Test.** `slow_bodies_keep_no_other_caller_from_writing` in `crates/cli/tests/api/greedy.rs`.

**Cost.** A client slower than 13 KB/s can lose its connection while its allowance is used up. Each connection has a timer.
