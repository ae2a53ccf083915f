# CF9. A moved node hid two old copies

**How it showed.** Two nodes were put back to copies from a clean stop, and the third was moved with its bookmark. Its log was longer than theirs, but the place served, without what only the two had had. Release 0.4 halts there.

**Found by** an independent tester (a model), who [read it from the code](CF-leads.md).

**Cause.** [The fix of TV2](TV2-the-last-node-to-stop-outdated-the-others.md) let a replica that was moved whole outdate nobody, because its last entries may be proposals that nobody else got.

**Fix.** Only those proposals are left out. Its answer says where they begin, and if no other replica has the entry before that, the copies are old. Release 0.4 still reads the answer as no loss.

The first attempt went by the stored commit index alone, and failed on real nodes: a follower hardly ever stores that. But what a follower has came from another disk in any case. A replica that has led stores the index when it is asked to stop.

**Test.** `copied_files:cold-copies-beside-a-moved-follower` and `…-leader`, and a test in `crates/node/src/halt.rs`. TV2's case still holds.

**Cost.** A clean stop runs every replica once, and makes a small write for each that has led.
