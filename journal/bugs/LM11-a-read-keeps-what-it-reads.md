# LM11. Reading the results of many held launches killed nodes

**Who found it.** An independent tester (a model).

**How it showed.** One `results` of 320,000 held launches killed idle nodes of 1 GiB.

**The cause.** `Map::get` keeps a value until the next flush, and a read causes no flush. Many commands read in that way.

**The fix.** A leader frees all such values at the end of each turn in which it has carried out a client's command, other than a launch or a read of rows. That covers every command, and any later one. The largest node now had 82 MiB.

**The test.** `a_read_leaves_nothing_in_memory`, in the transcripts.

**What it cost.** After such a turn, the place may read a value again that it had kept for its own work.
