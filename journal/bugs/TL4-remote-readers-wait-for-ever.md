# TL4. Agents that kept what they read from a remote table waited for ever.

**How it showed.** On hosts of 1 GiB, 300 agents each read two rows of 4 MB at another place. Only a few ended.

**Found by** an independent tester (a model).

**Cause.** Agents that wait for a table stay in memory, and filled it. Those that had an answer were swapped out, but their answers still filled the owner's limit of 16 MiB. So the others never got the answers with which they would have ended.

**Fix.** While an owner waits for memory and has room on disk, the answers of its parked agents do not count against answers that come in letters (`leader/stuck_answers.rs`). That alone made the leader lose its place, since each survey of stalls read every swapped agent's answer. A survey now looks at 16 MiB of swapped agents, in turn.

**Test.** `wakeups:remote_reads`.

**Cost.** Answers come in the order of their calls, so nearly all the agents go to disk before most can end. In one run that was 1 GB.
