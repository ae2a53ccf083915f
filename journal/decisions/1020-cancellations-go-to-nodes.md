# 1020. Cancellations go to nodes, and letters only confirm an owner's command

## The problem

Nothing tracks where agents are. So a home hinted a cancellation to every node, and a second later sent its whole list to every place by letter.
Memory was then places × cancelled agents, and the letters of a slow cluster made it slower (bugs LM1, LM3 and LM4).

## The decision

- **A home repeats its list as hints** until the list is empty: every 2 s, and up to every 10 s if it is long. The list is replicated, so a hint needs no other protection.
- **A node keeps up to 65,536 hints,** each for 30 s. A repeat wakes the leaders only every 15 s. A leader looks at the new hints or at its own sleepers, whichever are fewer.
- **Hints now do all that letters did.** They also bring back an agent that waits for memory, and end the waits that a kill ends.
- **Letters remain for `cancel` of one launch,** which promises that no agent goes on, even at a place that was down. In format 16 they list only such launches (`Change::Relist`).
  Before that they have the whole list, so a home sends them only while that is short.
- **Those lists are bounded too,** or a script that cancelled 12,000 slow launches one by one would be LM1 again. A home hears every list, so it knows their sum without asking.

## What we considered, and did not build

| option | why not |
|---|---|
| Keep the automatic letters in small clusters | Two mechanisms, and the simulator's small clusters would never test the one that large clusters rely on. |
| Let the receiver refuse a list that does not fit | 600 homes would retry at 600 places. A letter that is put off also holds back its channel's floor. |
| Send a shorter list in format 15, through `Change::Mail` | A leader of the old release would later send the whole list under the same version, and every place would ignore it. |

## Clusters that the old release has left crashing

Their logs still have the records. Two rules apply only to those, and only beyond sizes at which the old release dies:

- A record that would put over a million targets into letters puts in only those that owners have cancelled. **This is an exception to "what a released record does never changes".**
  No later record reads what a letter in the outbox lists, so replicas of both releases stay in step.
- A place that has already stored its part of half a million targets shortens further lists in the same way, before it records them.

The rest is left to hints. The price: in such a cluster, before `upgrade finalize`, an owner's `cancel` of a launch that had already failed may be confirmed although only hints carry it.
