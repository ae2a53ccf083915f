# 735: Transaction control goes by words

## The problem

[730](730-asking-for-a-statements-kind.md) asked the server for each statement's kind. That took a block's lock away ([TT1](../bugs/TT1-a-block-lost-its-lock.md)), and needed a new right ([TT2](../bugs/TT2-writes-needed-plpgsql.md)).
Our wrong guess was that a block which has read no row can be rolled back unnoticed.

## The options

Only the last was built. The others were judged by reasoning.

| | |
|---|---|
| Run the whole block again after the question. | A block with many new texts takes quadratic time, and the right is still needed. |
| Ask inside the transaction, with no rollback. | That takes the snapshot before a `lock`, so the block reads old rows. |
| Ask on a second connection. | A role or a pooler may allow only one, as in TR16. |
| Parse the statement in an aborted savepoint, where only statements that end a transaction are accepted. | It needs no right. But ordinary statements would be in the server's log as errors, with any password that they hold. |
| Go by the words if the question is refused. | Safety would still rest on them, with two mechanisms to keep. |
| Link PostgreSQL's parser into the node. | It is another version than the server's, and would run C on agents' input. |
| **Undo the question, and test our reading against the server's.** | Chosen. |

The question had fixed no known bug. By the grammar, the first two keywords decide whether a statement is transaction control, and only spaces, comments and semicolons can come before them.
`whatever_the_server_takes_for_transaction_control_is_refused` has the server judge each of its keywords, and over 100,000 texts with such gaps. An agent then tries all that the server has named.

## The cost

This one decision about safety rests on our reading of SQL. If a later PostgreSQL gains another way to spell `commit`, we learn of it only by running that test against it.
