# EB2. Deleted rows keep their space at a busy node

**How it showed.** Two rows in five of 200 MB were deleted, while another place of the node took 1 MB a second for one row. After 90 s the store was as large as before. An idle node's had shrunk to 121 MB.
The manual says that space comes back within about a minute after deletes. Release 0.4 keeps the space too.

**Found by** an independent tester (a model).

**Cause.** `Upkeep::needs_purge` asks for a tight disk, or for states that have shrunk by half. Any other purge waits until there has been no flush for 10 s.
`policy::first_to_merge` weighs deletions only once a merge is due for another reason.

**Test.** The case `store_room:deletes-at-a-busy-node`. The control has no other writes.

**Fix.** A busy store is purged once its states have stayed a sixteenth below their peak for 30 s. That is the shrinkage for which an idle one is. `a_busy_store_is_purged_once_it_has_stayed_smaller` tests the rule.

**Cost.** Such a purge rewrites every shard that has garbage. It rests four times as long as it works, so it takes at most a fifth of a core.
