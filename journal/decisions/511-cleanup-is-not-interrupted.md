# Cleanup is not interrupted

## The problem

[Entry 136](136-cancelling-unwinds.md) made sure that a handler of `Cancelled` is never interrupted. It overlooked the cleanup that begins for any other reason: a `try` that ends, or another exception.
The manual's own example then left two thirds of its reservations ([US3](../bugs/US3-cancel-interrupts-the-undo.md)), and a hold could lose the undo too ([US2](../bugs/US2-hold-drops-the-undo.md)).

## How the machine knows

| option | verdict |
|---|---|
| A `shield()` for programs to use | The plain `finally` would stay wrong. |
| Recognise cleanup in the bytecode | It would also mend stored programs. But a `finally` is written out once for each way out, and the usual copy looks like any other code. Matching copies by their lines is a guess. |
| A new op, or a field of `Code` | A node of ca691e6b could not link the program during a rolling upgrade. |
| More entries in `Code::cleanups` | My first plan. The released machine watches every generator whose code has any. |
| **Entries beyond all positions in `Code::temporaries`** | Chosen. The released machine only searches that list for a position. |

An `except` clause counts only if its last statement is `raise`. Counting all would make `except TimeoutError: sleep(3600)` deaf to `cancel`.

## Who else must know

A step raises `Cancelled` in place of a wait, and the leader ends a call that is between attempts. Both can ask the machine, in any format.
A sleep, a `receive` and a `join` are ended by records, and the deadline is gone by the time that a step could object. So in format 14 a sleeper has the option `InCleanup`, and a
post tells the home to spare the next wait. The home now clears that mark whenever a wait ends, which is safe because an unwinding agent repeats it in every letter.

Children are not part of their parent's cleanup once they have machines of their own. Each still gets its `Cancelled`.

## Holds

| for a held step that began in a cleanup | verdict |
|---|---|
| Commit up to the cleanup's end, and hold there | `retry --code` needs a call to go on from. |
| On `cancel`, run the whole step, with its failure final | Half of a step that the owner saw dropped would commit, and `except Cancelled` would not run. |
| **On `cancel`, run one instruction at a time until the cleanup is over** | Chosen. It is slow, and only this rare step pays. |

An exception that has crossed a wait used to hold an agent that nothing could retry. It is final now, which also keeps its type in the outcome.
