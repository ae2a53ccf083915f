# TV2. The last node to stop outdated the others

**How it showed.** A cluster was stopped node by node, and moved. Only the last node still had its bookmark. A place halted, although nothing was lost.

**Found by** an independent tester (a model).

**Cause.** The last leader had proposed an entry that nobody else got. Its bookmark showed its files to be whole, so it passed for a replica that had stayed, whose longer log shows that copies are old.

**Fix.** Such a replica says in its answers that it was moved whole. It then outdates nobody, and is not outdated. Release 0.4 takes that answer for no loss, as before.

**Test.** `copied_files:last-to-stop-keeps-its-bookmark`, and a test in `crates/node/src/halt.rs`.

**Cost.** Two old copies are believed beside a third node that has just been moved, as they already were if that had rebooted.

**What is left.** A move back to a bookmark of release 0.3 still halts: see [UG2](UG2-an-earlier-bookmark-halted-a-move.md).
