# L4. A step that wrote many rows never committed, and unseated one leader after another.

**How it showed.** A step of 2,000,000 `put`s had no outcome after 100 s, and caused dozens of elections.

An independent review of places reported this bug before the round of fixes.

**Cause.** The node's thread applies a record in one piece, and sent no pings meanwhile. Running the replica on another thread would not
help, because the node's thread locks it in each round of balancing.

**Fix.** For a minute after a node has finished a very large step, or has received a large body, another thread pings its neighbours
whenever a round lasts long.

**Test.** `pings_go_on_during_a_long_round_only_when_a_large_record_is_expected`, in `crates/server/src/keepalive.rs`, and the case
`places:large-step-commits`.

**Cost.** The node's other places still pause while it applies the record. If its thread hangs within that minute, its places fail over only
when the minute ends.
