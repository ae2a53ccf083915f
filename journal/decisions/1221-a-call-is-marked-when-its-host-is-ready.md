# 1221. A call is marked when its host is ready

## The problem

A new leader knows of an attempt only by its call's mark. A request was marked when its attempt began, so a node that died while it connected put in doubt a request that was never sent (KB10).
A transaction was never marked, so after a failover its deadline had to wait for the database, even if that was down (KB23).

## The rule

An attempt leaves unmarked. Just before the one act that it cannot undo, its host reports `Ready`. The leader marks the call, and allows the claim of its consent once that record has committed.
The permission passes through the consent, which only that leader and its host share, and not through the reply. So a report that comes twice, late or to another leader can at most add a mark.

| option | |
|---|---|
| Probe before each call that follows a quiet spell. | It opens a connection that nothing uses, and misses an outage that begins under load. |
| Mark at once, and take the mark away if connecting is slow. | A late copy of that report would take away the mark of a request that has left. |
| Mark a timed transaction when it begins. | It is free, but a block that hangs in its first statement would still wait for the database. |
| Always wait for the host. | Built first. It took a third or more off the rate of `POST`s. |
| **The same, but mark a request at once if an answer has just left a connection idle.** | Chosen. A host that then has none gives the attempt back, and does not connect. |

Only transactions with a deadline are marked, and at a busy database that is done when they begin, since they would wait with their locks (EE7). The switch to format 16 marks all those that wait, since any may have sent a commit. After a restore or `accept-loss`, the lack of a mark proves nothing.

## What it cost

One more commit for a request that finds no idle connection, or whose binding has a `rate`. One more for a timed transaction that writes, while it holds its locks.
With `benches/outside.py`, on a very busy machine and a debug build, `POST`s ran at 1,070, 2,940 and 2,360 a second before, and at 1,890 and 2,530 after. That shows no difference, but could hide a small one.

## What is left

A node that dies between the mark's commit and the write to its socket. No record can be made at the same instant as the act.
