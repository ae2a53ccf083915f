# R3b. A crash could leave a sound disk behind its watermark, and a read-only directory left a node without one

**How it showed.** By reading the code of [R3](R3-second-history.md), and then in a test. A node that crashed just after it had dropped a replica, or had replaced the end of a log with older entries, took its disk to have lost data.
After a power cut that window was as long as the kernel kept the file unwritten. The only node of a cluster would then refuse to start, and any other could count towards a halt.

Who found it was not recorded.

**The cause.** The watermark followed the log, without a sync. That is safe only while it rises.

**The fix.** A write that lowers the watermark is noted and synced before it goes to the log, and the first watermark of each run is synced too. A node that cannot write the cluster's directory keeps its
watermark beside its data directory, and takes from one that it cannot update only that it has run.

**The tests.** Those of `crates/server/src/watermark.rs`. The simulator's disks lacked this fix at first, and seed 6001156 (`--replacements --member-changes --frenzy`) then showed the bug:
a power cut kept an unsynced drop, the sound disk counted as bad, and a new place halted. They now lower their watermarks as a real host does.

**The cost.** One more sync at each start, and whenever a replica is dropped or its log ends lower than it did.
