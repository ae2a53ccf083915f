# TS4. Dropped tables filled three disks every 10 s

**How it showed.** A place with 120 MB of rows retired with `drop_tables`, with 90 MB free. Its nodes wrote until their disks were full, again and again, and `node remove` never ended.

**Found by** an independent tester (a model).

**Cause.** The rows were set aside without a look at the free space, and a node with such rows could not leave.

**Fix.** A node measures the files first, and waits until they fit. The operator can give them up by making their folder. Dropped tables hold up neither a removal nor another place's files.

**Test.** `copied_files:dropped-tables-do-not-fit`.

**Cost.** The rows are read twice. A replica that waits keeps its space, and only the node's log says so.
