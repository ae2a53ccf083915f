# KN22. A wrong row committed before a dropped generator was reported

**How it showed.** An agent held 3,000 open generators, dropped one with a dict's `update`, stored a count that its `finally` should have lowered, and hopped. It failed only at its end.

The manual described it, and an independent tester (a model) showed the wrong row.

**The cause.** The machine looked for unwatched generators that had been dropped only when the agent returned.

**The fix.** It also looks before every wait, and before an uncaught exception is reported, since that step commits too.

**The tests.** `an_overdue_cleanup_stops_its_agent_before_anything_commits`, and the case `row-before-unsupported`.

**What it cost.** An agent that waits while it has an unwatched open generator, as inside a `contextmanager`, pays for finding it on its heap.
