# 610. An audit in both directions, and no skipping

## The problem

After `accept-loss` and a clean audit, launches and agents vanished, one ran twice, and a cancelled batch ran ([TC1](../bugs/TC1-after-accept-loss.md)). [The first audit](133-the-audit-after-accept-loss.md) protected only the numbers of offers.

## The design

The coordinator collects every *fact* that the other places and the map hold about the audited place. One function says whether a fact refutes the copy, and another repairs what can be repaired. Both name every kind of fact.

| fact | if the copy lacks it |
|---|---|
| It made an offer, or answered one | It halts. Every settled number is checked, because offers overtake each other. |
| It took part in a loss recovery | It halts. The lost place can no longer say what it sent there. |
| It saw another place retire | It halts, for the same reason. Each place now records how many have retired. |
| A batch is forgotten, and still has launches running in the copy | It halts. |
| A batch or a launch is cancelled, a batch is forgotten, or a table exists | It is told again. |
| A launch has been sent a message | The launch stops. The second place does not count messages, so the copy may lack the last. |

## Options

| option | verdict |
|---|---|
| Let an idle place skip the forgotten numbers | This was the design, and it is wrong. What an idle place sends comes from a launch or an arrival, and it has forgotten those too. The test that required it had a forgotten launch, and did not look for its outcome. |
| Give claims and outcomes back from the witnesses | It would mend TC1 and TC2, but not TC8: nobody keeps an agent whose hop is settled. Not built. |
| A loss recovery in which the place is its own stand-in | It would keep the name and the tables, and is the better product. But eras, fences and the map all assume that a lost place never sends again. Not built. |
| **Halt, and leave the rest to `declare-lost`** | Chosen. A place that had forgotten a verdict already halted, but only at the next offer, perhaps days later. |

## What went wrong on the way

A transcript that forgets each stretch of a round trip found a place that passed its audit and then halted: a message from the forgotten time had arrived after its destination had answered the audit.
Places now ignore an audited place's messages, and decide its queued offers before they answer.

A place that was declared lost during another's audit at first put every batch in doubt, as two losses do. Two tests of real processes then failed, because `results` exited 1 for a batch that was whole.
The rule was dropped: the only launches that it guards are those whose loss the operator has accepted.

## What is left

- A table that was dropped in the forgotten time comes back at that place. The audit could drop it, but a drop that was refused for its rows looks the same.
- Steps that no other place saw run again, outside calls included. Nothing in the cluster remembers them.
- If a launch's two places both forget it, as on three nodes, or one forgets it and the other is lost, it is gone. That is the loss which the operator accepts.
