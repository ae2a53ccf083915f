# 661: Intents for foreign writes

## The problem

A foreign server commits just before the database does. After a crash between the two, the database looks just as it does after a crash before both. So exactly once is impossible, and we chose at most once, with `InDoubt`.

## The options

| | |
|---|---|
| Mark the call in the place, as for HTTP. | Only the commit shows that a write is foreign. It needs a new record, and a node's death would then raise `InDoubt`, although the database can settle that. |
| Use the slot first, from another connection. | A serializable transaction could not update that row afterwards. |
| Roll back, record the intent, and run again on the same connection. | Every such transaction would run twice, and use up sequences' numbers. |
| **Commit an intent from a second connection, in rows of its own.** | Chosen. The others were not built. |

The rows are reached through the existing functions, under another resource, so no installed schema changes. A fence turns an intent into an ordinary receipt, so the leader's protocol is the same. The simulator has no foreign servers, so only tests against PostgreSQL cover this.

An intent alone is too little evidence: a connection that is cut before the commit leaves one too. At first it counted only if the server had crashed since, or if the driver had seen the commit fail. That was wrong, because a commit can fail unseen (TR1).
Now it counts unless something shows that the commit never began. Either the driver has withdrawn it, or the fence finds its transaction still open.

A write can still be repeated if a replica that lacks the intent takes over, or if a node of ca691e6b makes the fence.
