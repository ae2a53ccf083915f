# ST3. One unreadable file kept a node down.

**How it showed.** With a bit flipped in an inode, the node exited with "Bad message" at every start.

**Found by** an independent tester (a model).

**Cause.** The log, the running store and the start each had their own list of errors that mean damage, and none had the file system's own.

**Fix.** `Trouble::of` in `crates/engine/src/disk.rs` judges every error of a read.

**Test.** `damage:unreadable-inode`.

**Cost.** None.
