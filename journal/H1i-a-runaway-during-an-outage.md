# H1i. During an outage, a runaway launch holds up its owner's other launches (open)

**How it showed.** A tester who read [H1g's fix](H1g-an-outage-failed-agents.md), which caused it, found it. On hosts of 1 GB, one agent was bound for a dead place, and another launch of its owner spawned without end. The owner's other launches at that place waited. The larger ones went on only after the runaway was forgotten.

**The cause.** No launch is stopped for memory while its owner waits for a silent place.

**Why it is not fixed.** Excusing only the launches that wait for that place should narrow it, and we had no time to build and test that. We kept H1g's fix, because the old bug failed correct programs, and this one needs a runaway.

**The test** is the case `runaway:runaway_during_an_outage`, which is expected to fail.
