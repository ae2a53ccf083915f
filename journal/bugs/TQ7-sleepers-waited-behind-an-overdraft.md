# TQ7, TQ8. Sleepers waited for an overdraft that could not end.

**How it showed.** On a host of 1 GiB, 90 agents of 4 MB each polled a table until all had woken. Only 69 did (TQ7). While one owner's agents waited for a service, another owner's only agent did not wake (TQ8).

**Found by** an independent tester (a model).

**Cause.** The pause before a load doubles with the overdraft, whoever has caused it. Agents that keep running were never swapped out, since their steps need no room.

**Fix.** A running agent goes to the disk in exchange for one that has waited. An owner with next to nothing in memory at a place has no doubling, if others hold more there, or if one such agent at each place would add at most a quarter. Outcomes have a queue of their own.

An overdraft at other places is [TQ8b](TQ8b-an-overdraft-at-other-places.md). Agents that poll by hopping were not tried.

**Test.** `agents_that_poll_for_those_on_disk_take_turns_with_them`, `one_owners_overdraft_keeps_no_agent_of_another_asleep`.

**Cost.** A full place writes one more agent to its store every 3 s, or more often if they are small.
