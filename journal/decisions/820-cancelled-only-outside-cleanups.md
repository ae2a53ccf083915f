# 820. `Cancelled` is raised only at a wait outside every cleanup

## The problem

Decisions [641](641-cancelling-a-loop-of-cleanups.md) and [701](701-the-end-of-a-block-comes-first.md) ended a loop that waits only in cleanups by guessing where the program could bear an exception.
That took about 600 lines, ran some steps twice, and still missed an undo or ran one too many (TJ1, TV3). Independent testers (models) also saw `cancel` cut an undo that a `finally` ran through `agent(f)` (RC21), and one in `except*` (RC22).

## The rule

`Cancelled` is raised only at a wait outside every cleanup, and an agent that a cleanup has started is part of it. A loop that waits only in cleanups goes on. The guessing is deleted.

| for such a loop | verdict |
|---|---|
| Guess a safe point | Each round of testing found another shape that it got wrong. |
| Raise at the end of every cleanup | It comes between `with db.transaction():` and the `try` that undoes it (TH1). |
| **Go on, and let `stuck` name the line** | Chosen. No undo is lost unless the owner asks for that with `--kill`. |

Such a loop need never wait long, so `stuck` cannot find it among the waits. The home lists the launch itself, by the time since its cancellation, and the server then looks for the lines of the three oldest.

One exception stays. A held step would only fail again, so after its cleanup `Cancelled` comes at once ([511](511-cleanup-is-not-interrupted.md)). If the step ran on and exhausted its budget, the end of the undo would be dropped with it.

## How an agent knows that a cleanup has started it

| option | verdict |
|---|---|
| A wrapper in the library, whose `finally` calls `f` | No new format, but stored agents keep their own library. |
| Spare whoever a cleanup joins | A `finally` that joins an ordinary worker would wait for ever. |
| Say that the boundary has had its `Cancelled` | That is what format 14 can say, and it is kept until `upgrade finalize`. It needs the cancellation to be known already, and turns the agent's own failure into `Cancelled`. |
| **A last variant of `Cancellation` in the boundary** | Chosen. A boundary has no list of options, and this is the one field that travels and can grow. |

An inner agent is marked when it hops, not when it is born. Until then its caller's frames show it, so one that an earlier release started needs no conversion.
For one that had left before `upgrade finalize`, see [UF2](../bugs/UF2-an-older-undo-was-cut.md).

A server's method is part of a cleanup if its caller is. Carrying that through the home would have needed new kinds of wait, of call and of wakeup. Instead the machine packs a cleanup's arguments in a list,
where others have a tuple. Every release's library accepts both, and keeps them in a frame.

## Also found

- If `Cancelled` took the place of a call on a server, an argument that was to go by `move` was a tombstone already. The host now says beforehand that a cancellation is due.
- An inner agent that was stopped inside `with localcontext(...)`, as by `Unsupported`, left its context to its caller. The caller now leaves those blocks, as it does after a hop.
- `travel` slept inside `except Refused`, so its timeout could not be held (DS22). A search of the syntax trees of the whole library for waits in handlers found only one more, a transaction's rollback, which ends no step.
