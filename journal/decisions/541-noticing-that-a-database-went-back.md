# 541: Noticing that a database went back

## Problem

A transaction's own slot shows a restore only if that slot was used since the backup. The sum of all the counts was meant to cover the rest, but attempts compared it with an old figure ([CN3](../bugs/CN3-a-failover-under-load.md)).

## Options

| | |
|---|---|
| Compare the sum with a live figure. | A replica may have a commit whose answer was lost, and lack one that was answered. The sum is then right. |
| Compare slot by slot on each new connection. | It needs a new function, which a role that does not own the schema cannot add. An answer from the old server may also come after the check. |
| **Keep a live sum, and note which server and which table the last whole fence saw.** | Any failover, restart or new table stops all transactions, until the leader has every answer and has compared every slot. |

The server and the table are known by `pg_postmaster_start_time()` and `pg_relation_filepath()`, which any role may call. A restart or a `vacuum full` costs one needless fence. The commit checks them again, because a restore can
replace the tables while a transaction waits for their locks. The check before a transaction is no longer cached.

The model of slots now loses a commit at a failover, and kills an agent. With two faults it has 290,760 states. It fails if a fence of only the idle slots is trusted at the new server.

## Cost

Each transaction takes one more round trip, and each block [one more save](../bugs/TB13-a-block-commits-and-its-step-is-dropped.md). Development builds ran `night --postgres --places 16 --agents 1000 --state 4KiB --seconds 5` in turn, three times each,
on a machine that other work had overloaded. They made 3,150 to 4,930 hops a second before these changes, and 3,040 to 4,970 after them. So the cost is hidden by that noise.

Together with the changes to the driver's sessions, the cost is clear. `quick` builds ran `night --postgres --state 4KiB --seconds 6` three times each, on 32 cores of a busy host. The median fell from 5,190 hops a second (3,830–8,010)
at ca691e6b to 2,820 (2,700–3,430). The CPU time of a run rose from 392 s (343–442) to 755 s (699–756).
