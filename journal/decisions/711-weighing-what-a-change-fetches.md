# 711. Weighing what a change fetches

## The problem

[630](630-one-check-for-loads.md) listed the ways from disk into memory by hand, and missed two ([TQ2 and TQ3](../bugs/TQ2-small-changes-fetched-large-values.md)).

## Options

| option | result |
|---|---|
| List those two as due, like parked agents | Not built. It changes what records do, so it would wait for `upgrade finalize`, and the list could still lack a third. |
| Keep the result of `main` apart from its record | Not built. It needs a new format, and does nothing for messages. |
| **Weigh the state after each change that is not part of a hop, and count any growth beyond the change's own size as part of the record** | On a host of 1,024 MiB, the two finds peaked at 505 and 642 MiB. |

The bounds on uncommitted records then apply, and the node sees those bytes as on their way.

It is a check after the fact. Each place can still fetch about one launch's values before its node knows.
