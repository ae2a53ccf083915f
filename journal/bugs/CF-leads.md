# Leads from a test of the fixes for operators and connectors

An independent tester (a model) read these from the code. None has been shown on real nodes, unless it says so.

| lead | where |
|---|---|
| Two old copies of cleanly stopped nodes no longer halt a place if the third node was moved with its bookmark, although its longer log shows that they are old. Fixed: [CF9](CF9-a-moved-node-hid-two-old-copies.md). | `find_halt` in `node/src/halt.rs` |
| No replica follows the load while a group is crowded and its only better node is down or short of disk. | `follow_load` in `map/src/arrange.rs` |
| A node whose watermark is from an abandoned history stays behind. After a restart it then admits no owner while the metadata group is down. Fixed: [CF10](CF10-a-watermark-of-an-abandoned-history.md). | `review_map_after_start` in `node/src/node/map_trust.rs` |

These were seen, and may be intended:

- `token rotate` in the first directory revokes the token of a copy of that directory, although the copy has rotated with `--keep-old`.
- A second operator's interrupted `token rotate` leaves an operator's token that nobody has. Only the first directory's rotation revokes it.

These runs were cut short, so they show nothing: a recorded history under disk faults with and without nodes of 0.4, backups to S3 while nodes or the store die, and the placement of named hosts after a restore.
