# 730: Asking the server for a statement's kind

## The problem

An agent's own `commit` would commit without the slot, so the transaction could be repeated. Only our reading of the statement's first words prevented that. No mistake in it was known, but it is a second lexer beside the server's.

## The options

| | |
|---|---|
| Read the tag with which the server ends each statement. | It comes after the commit. |
| Keep a cursor `with hold` whose query fails, so that any other commit fails. | A function can close it, so each statement needs a check. A deferred trigger can close it after that check (KN26). |
| Parse the statement in an aborted transaction, where only those that end one are accepted. | Every ordinary statement would leave errors in the server's log. |
| Run statements through PL/pgSQL's `execute`, which refuses transaction control. | The server would no longer infer the types of parameters. |
| **Open the statement as a cursor in PL/pgSQL, and catch the error, which names its kind.** | Chosen. The others were not built. |

The question takes a snapshot. PostgreSQL's manual tells users to begin with `lock` so as to have none yet, and asking inside such a block would have made it read old rows. So it is rolled back for the question, and its first statements are repeated.
Words choose where the question is asked, and never its answer.

The place still refuses by words first. That refusal leaves the block open, and a node of format 13 must replay it.

## The cost

One round trip for each new text that returns no columns, and none once it is remembered. A driver remembers 4,096. It was not timed.
