# P1l. After an outage of the home, the lines of several agents may be out of order (open)

**How it showed.** A tester who read [P1k's fix](P1k-siblings-sorted-again.md) found it. Two children printed 0 to 5 in turn while their home was down. After its loss, `output` was `0 2 4` and `output_after_gap` was `1 3 5`. After a mere outage, `output` was `1 3 5 0 2 4`. Both are older than that fix.

**The cause.** A home reads all the waiting letters of a machine as soon as that machine is announced.

**Why it is not fixed.** It was found too late for a fix to be tested. `Launch::read` could merge letters by arrival, as P1k's fix does.

**The test** is the case `promises:siblings-born-apart`, which is expected to fail. It shows the first form.
