# D5. A place over 4,000 MiB silently ran on two copies

**How it showed.** A place grew to 4,300 MB while one node was paused. That node could never catch up, and one bad disk then made the place unreadable for good.

The project's own records admitted or suspected this bug, and an independent review of storage reported it before the round of fixes.

**Cause.** A snapshot is one packet, and nothing bounded a place.

**Fix.** The size of a snapshot is one more limit in [the account of memory](H1-agents-that-keep-spawning.md). A table or an owner stops growing at about 2.9 GiB, and nothing
that is checked grows a place of 3.5 GiB. A client's write is refused with a clear error. Reads, overwrites and deletes still work.
A replica that waits for a snapshot counts as `recovering`, so `status --wait-healthy` waits for it.

**Test.** `a_full_place_refuses_new_rows_and_still_overwrites_and_deletes` in `crates/place/tests/transcripts/room.rs` shows the rule with a small limit. The case `disks:oversized-place` shows the real one.
`a_leader_names_the_follower_that_needs_a_snapshot` is in `crates/sim/src/regressions/room.rs`.

**Cost.** A place of 2.9 to 3.9 GiB could work before, and can no longer be reached.
