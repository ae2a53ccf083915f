# TQ8b. An agent waited for another owner's overdraft at other places

**Found by** an independent tester (a model).

**How it showed.** The operator's agents overdrew nodes of 1 GiB while their service was down. Another owner's only agent, at another place, did not wake.

**Cause.** A place did not know whose overdraft it was. To spare each owner's first agent at every place would have let the culprit add one at each.

**Fix.** The node adds up what each owner's agents hold at its replicas. An owner that holds less than the agent in question has no doubled pause, if others hold half of the node's room, and the overdraft stays within another half.

**Test.** The case `wakeups:bystander_elsewhere`.

**Cost.** A replica whose agents take over 256 KiB reads their owners' sums after each run. A leader knows only its own node, so an overdraft that only a follower's node has still holds the agent up.
