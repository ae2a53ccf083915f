# 670. Comparing a correction across functions

## The problem

`retry --code` compared one function, or one kind of name, at a time. A statement or a total that moved between two was
[doubled](../bugs/TN6-moved-through-a-helper.md) or [reset](../bugs/TN2-a-total-that-moves.md).

## The options

| option | outcome |
|---|---|
| Refuse whenever state loses its name and the new code has any new store | Not built. It refuses dropping a temporary beside a new store after the wait. |
| **Work out the past of the translated agent too, and compare the two pasts** | Chosen. Only a store that a fresh run may already have made can lack the agent's state. |
| Pool the statements of the stack's frames | Not enough. A statement also moves between helpers that have returned, or are yet to be called. |
| **Pool those of the frames, the generators and the functions that they name** | Chosen. |

Of the 627 retries in `random.rs`, 350 were accepted before, and 351 are now.

## What failed

- Ignoring all variables when two functions' statements are compared took `log.append(c)` for any other `log.append`. With a wider rule for renamed variables, that accepted only 298. Now only a parameter stands for another expression.
- Looking for `getattr` and `print` among globals missed them, because the compiler makes most builtins constants.
