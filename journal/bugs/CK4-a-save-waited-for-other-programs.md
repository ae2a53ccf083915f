# CK4. A retirement's save waited for everything that other programs had written.

**How it showed.** Two `place retire --drop-tables` of places with no agent left had not returned after about 90 s, while builds wrote gigabytes to the same file system.

**Found by** the promise check.

**Cause.** Probably the command's `syncfs`. In another run, a command was seen waiting for the kernel's writeback. The two slow ones were not looked at while they ran.

**Fix.** The command syncs only its files and the folders above them.

**Test.** None fails without the fix. The profile `requests` showed it, and `cluster/saved_tables.rs` runs the new code.

**Cost.** A parent folder that the user may not read is not synced.
