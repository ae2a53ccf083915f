# An audit after `accept-loss`, and no new era

A place that goes on from an old copy issues sequence numbers again. Their receivers repeat the old verdicts, so the place deletes an agent that nobody has accepted.

| option | verdict |
|---|---|
| Begin a new era and a loss recovery, with the place as its own stand-in. | It would also end the launches whose agents arrived in the lost time. But an era belongs to a channel's destination, and a lost source is ignored for ever. Channels from the place, its claims and its copies of outcomes would each need eras too. Not built. |
| Jump all the place's numbers far ahead. | Old verdicts match nothing. But an agent that had left would run again unnoticed, where the place now halts. Not built. |
| Every new leader asks before it first uses a channel. | It needs no word from the operator, but costs a round trip on each channel after each election. Not built. |
| **Put the place under audit in the map, and let the coordinator ask every place for its latest verdicts.** | Chosen. It costs nothing at other times, and survives the death of the command. |

A place that has forgotten nothing goes on. An idle one skips the numbers. One with work in hand halts, and `declare-lost` then gives it the new era and the loss recovery.

## What is left

The audit waits for every place, so one that is down holds up the agents of those that are audited. Their tables do not wait.

It covered only what the place had sent, and an idle place could still lose launches. [610](610-an-audit-in-both-directions.md) replaces both.
