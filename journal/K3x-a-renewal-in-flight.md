# K3x. A dead launcher's last renewal can still undo its repeat (open)

**How it showed.** A tester who read [K3w's fix](K3w-a-late-write-undid-a-repeat.md) found it. If the link returned half a second after the repeat, `results --wait` printed every outcome and exited 1. It is older than that fix.

**The cause.** The first try of the renewal was still waiting at the node. A later renewal is taken to show that the launcher lives.

**Why it is not fixed.** It was found too late for a fix to be tested. A reader could let a finished repeat count for a lease that has lapsed again.

**The test** is the case `clients:repeat-outlasts-a-late-renewal`, which is expected to fail. It sends the late renewal itself, so that it does not depend on timing.
