# EB1. A backup sets off a rewrite that fills the disk

**How it showed.** One node had 3.2 GB of text rows in a third of its disk of 5.2 GB. During a slow backup, under a tenth of the rows were overwritten. The disk went from about 1,700 to 2,550 MB, and new rows were refused as `busy`.
The manual says that the cluster goes on working, and that only a node whose rows all change needs twice the disk. Without the backup the disk reached 1,830 MB. Release 0.4 reached 2,030 MB beside the backup, and refused nothing.

**Found by** an independent tester (a model), from [a lead](DC-leads.md).

**Cause.** The files that a backup holds lower the free space, until `Upkeep::trim` begins. It calls `policy::loosest`, which compresses every unchanged base of LZ4 again.
The backup holds the old files of those too, so each rewrite only takes more room. Every replica holds its files for a backup, so all of a place's nodes would do this together.

**Test.** The case `store_room:new-rows-beside-a-backup`. The control has no backup.

**Fix.** Once a reader has kept a replaced snapshot for 2 s, trims and purges leave the bases of that snapshot. A purge that has left some is owed again. Bases that were written since are trimmed as before.
`bases_that_a_reader_holds_are_not_rewritten_to_save_room` tests that in the engine.
