# `list` scans on worker threads, and has no index

**Problem.** Ten launches must be found among 2,000,000 in 3 s on 32 cores, each match exactly once, and no hop may wait more than a few milliseconds for that.

| option | |
|---|---|
| An index from label to launch | Up to 16 more keys for each launch at three replicas, on every night, whether or not anybody searches. `Home` has no option for another map. Not built. |
| Scanning in the place's turn, as `stuck` does | Pages must then be under 2 ms, and a node with many places runs many such pages before the next hop. Not built. |
| Scanning a copy on the threads for long steps | Chosen. A copy of a map is a few pointers. Those threads have a lower priority, and one home's outcomes can be searched side by side, because they are numbered. |

The batch's counts rule out most of the work for `--status`, and `--id` is a lookup.

**Once.** A launch can end between the scan of the records and that of the outcomes. Remembering the ids that were sent would take memory for each running launch. Instead each page of records says how many outcomes
there were, and an outcome with a later position and an id in that page's range is skipped. That takes one number for each page.

A client whose node dies in the middle does not start again, because it would have to remember all that it has printed. It exits 1.

**The target has not been measured.** `benches/finding.py` does that, but the machine was too busy for it to get through its 2,000,000 launches.
