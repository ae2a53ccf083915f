# EA4. `status` overlooks a nearly full disk.

**How it showed.** Another program left 8 MB free on each node's disk. The nodes logged `disk_short` and refused every launch, and `stuck` said why. But `status` showed them as up and not short of disk, and `status --wait-healthy` exited 0,
although it is to wait until every node has room. It takes a node with little data of its own: with 60 MB of rows, `status` is right. Release 0.4 has it too.

**Found by** an independent tester (a model).

**Cause.** A node's `disk_short` (`server/src/http/status.rs`) says only whether its places have outgrown their share of the disk. The metric of that name also says whether less than 32 MiB is free.

**Fix.** A node's status has both measures, as the metric has.

**Test.** `filled_disks:little-data` in `tests/cases/`. Its control is `much-data`.

**Cost.** Nothing.
