# C17c. A load that met a retired place dropped earlier rows, and named no line

**How it showed.** A review of the clients found it. Line 50,001 of a `table load` named a place that had retired, as last week's dump would. The command exited 2 with no
line number, and only 8,000 to 14,000 of the earlier rows stood. Later rows could be stored. Python's `load` did the same, also for a row that was too large only with its key.

**The cause.** The clients took any place in the map for a good one, so only the node refused the row, and a refused write ended the load at once. Python measured a value, and the node a whole row.

**The fix.** A load fetches a node's map first, and a row for a retired or lost place is a bad line. If a place retires during the load, the rows that were read for other places are still written
before the error is given. That error has no line number, since it is about all of that place's rows. Python measures a row as the node does.

**The test** is the case `clients:load-stops-at-a-row-that-cannot-be-stored`.

**What it cost.** One more request for each load.
