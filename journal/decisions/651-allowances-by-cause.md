# 651. The simulator excuses a stall only for its known cause

## The problem

A review found that four known issues were recognised by their symptoms, so that a new stall could pass for one of them.

| issue | was given if | now |
|---|---|---|
| [K17](../bugs/K17-swamped-nodes-drop-appends.md) | any two nodes had been swamped | The bug is partly fixed, and the allowance needs a cluster of three. |
| [K4d](../bugs/K4d-leaders-return-after-a-minute.md) | the audit waited for anything once the places were empty | The bug is fixed, and the allowance is gone. |
| K2 | a removal was forced while any node was recovering | A member of the very group must be recovering. |
| K2c | any other removal was forced | A member of the very group must have stored that the dead node is its ally. |
| K6d | any group had a slot to move, and any had a cut-off replica | One group must have a cut-off replica, and a slot to move or fill. |

For K2 we did not compare the times of two faults, because a third, such as a cut link, can rightly put an exclusion off. Instead `sim/src/check/exclusions.rs` watches each group of a node that has died for good.
A run fails if the other two members are undisturbed for 2 s longer than an exclusion waits, and have not excluded it.

At first that check failed two seeds wrongly: 6002064, whose place had not been founded, and 6002185, whose place was itself cut off. It now leaves such groups out.
The narrower K6d showed that nothing has to move in seed 21000006. A new place there waits for its third replica, which is cut off from both others, as in K6f.

## What can still hide

K2 does not ask why a replica is recovering, so a broken bookmark could pass for it in a seed.

The check of exclusions also leaves out registries and groups with an arrival. After a slow control lane it allows four such delays more. Seed 130500040 showed why: its control packets took up to 1.2 s each, which is a second fault, and the check allows 2 s for all of them.
