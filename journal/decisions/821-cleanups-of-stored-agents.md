# 821. The cleanups of stored agents

## The problem

After an upgrade, `cancel` still cut cleanups, for two reasons. Release 0.2 marked no cleanup in its bytecode, and 0.3 left out `except*`. And a wait that began in format 13 had not said that it was a cleanup's, so a record ended it, and its deadline was gone.

## Finding the cleanups

| option | verdict |
|---|---|
| Recognise them in the bytecode | `try: pass` has no handler, so its `finally` leaves no trace. A bare `except: return` and `finally: return` look alike. |
| Compile the source again | The machine does not depend on the compiler, and a parser's recursion must not run in a step. |
| **Read the clauses' lines from the module's source** | Chosen. Python's logical lines and their indentation are enough, and a clause shares its lines with no other statement. |

A test runs the stored programs of 0.2 beside today's build of their sources, and compares which of their output comes from a cleanup. Standard modules have no stored source, so in them only an `__exit__` counts.

## Keeping the wait

| option | verdict |
|---|---|
| Restore every sleeper at `upgrade finalize`, and mark it | There may be millions, and applying a record never runs a machine. |
| Run the waiting instruction again | My first plan, since it needs no format. But a waiting call has popped its arguments. |
| **The wakeup says which wait it has ended** | Chosen. The step has the machine, and asks again for what is left of the wait if that is a cleanup's. Nothing is converted until it is cancelled. |

A hold is the same: the record that cancels it keeps the answer of its last wait, and the step decides.

A home that has woken all of a launch's agents announces nothing. An agent that goes back to waiting would forget the cancellation, so it asks the home to announce it after all.

With real processes, 21 launches of each of 0.2 and 0.3 (seven kinds of cleanup, in `sleep`, `receive` and `join`) were upgraded and cancelled. Every undo was whole, and every wait lasted its 25 s.

**What is left.** An HTTP call or a statement that an unmarked cleanup began before the upgrade is still interrupted if its resource is down when the cancellation comes.
