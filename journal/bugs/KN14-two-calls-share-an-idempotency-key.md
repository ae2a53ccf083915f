# KN14. After a restore, a different call gets a used idempotency key.

**This is now part of the fault model,** and `cluster resume` warns of it. An order for bolts was posted after the backup. The restored agent was told to order nuts, and its call had the same key. The service dropped it, and the agent saw 201.

**Found by** an independent tester (a model), from [221](../decisions/221-outside-calls.md).

**Cause.** The key covers the launch, the agent, its count of calls, the method and the target, but not the body.

**Why it is not fixed.** A restored cluster knows nothing of what was sent after its backup. It cannot tell a new order from the old one with a new time in it. These options were argued, and none was built.

| option | trouble |
|---|---|
| Put the body in the key, always or only after a restore. | A payment whose body has a time or a random number is made twice. |
| Put the agent's messages and reads in the key. | The same, if an approval is sent again with another date. |
| Hold the calls until the operator chooses. | Any later call may be a repeat, so all would be held, and the operator has no more to go on than before `cluster resume`. |

A service that refuses a known key with another body is safe, and so is a program that sets its own `Idempotency-Key`.

**Test.** `keys:another-order-after-a-restore` in `tests/cases/` shows that the key is the same, and that a service which compares bodies refuses the call.

**Why no key can be right.** Take one backup and two pasts. In one, the agent went on to order bolts. In the other, it ordered nuts, with a time in the body. After the restore it orders nuts, at a later time. The first past needs a new key, and the second the old one.
The restored cluster is the same in both, and so is the status that such a service returns. The IETF's draft on `Idempotency-Key` has the service answer 422 to a known key with another body, which the program then sees.
