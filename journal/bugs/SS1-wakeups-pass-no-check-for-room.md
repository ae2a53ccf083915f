# SS1 to SS3. What comes from disk passes no check for room.

**How it showed.** Nodes of 1 GiB were killed when 400 agents of 4 MB ended their joins together (SS1), or were retried (SS2), and when 20 launches ended with 50 MB of output each (SS3).

**Found by** an independent tester (a model).

**Cause.** Those paths load agents and outcomes without asking for room.

**Fix.** Open. No fix has been tried.

**Test.** The group `wakeups` of the cases, where each is expected to fail.

**Cost.** None yet.
