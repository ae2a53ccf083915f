# EB2. Deleted rows keep their space at a busy node

**How it showed.** Two rows in five of 200 MB were deleted, while another place of the node took 1 MB a second for one row. After 90 s the store was as large as before. An idle node's had shrunk to 121 MB.
The manual says that space comes back within about a minute after deletes. Release 0.4 keeps the space too.

**Found by** an independent tester (a model).

**Cause.** This is read from the code. `Upkeep::needs_purge` asks for a tight disk, or for states that have shrunk by half. Any other purge waits until there has been no flush for 10 s.
`policy::first_to_merge` weighs deletions only once a merge is due for another reason.

**Test.** The case `store_room:deletes-at-a-busy-node`. The control has no other writes.

**Open.** No write is refused because of it, as far as we saw: the disk was roomy.
