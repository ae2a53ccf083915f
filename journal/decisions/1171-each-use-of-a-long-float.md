# 1171. Each use of a long float

## The problem

The server rounds a `float8` to 15 digits on its way to a `numeric`, and the type that it infers for a parameter does not show all the routes (CF3).

## The options

| | |
|---|---|
| A `numeric` only where the server infers one for the parameter. | CF3. The first use also decides for the others. |
| A `numeric` unless the server infers a float. | The first fix. By reading: `3 * $1` with a third becomes 0.9999999999999999, and a short 2.5 that goes along is rounded to 3 in an integer column, where a float gives 2. A parameter that was also returned was still rounded. |
| Find the casts in the plan. | Not built. It needs a generic plan of each statement, and a parser for its text. |
| The first fix, but an operand is a `numeric` only beside a `numeric`, and short floats go along where they would round a long one. | The second fix. It changed unrelated short floats (DA1), missed operands in parentheses (DA2) and refused bulk inserts (DA3). Undone. |
| **A `numeric` only where the server infers one for that use. Uses that differ get a copy of the parameter.** | Chosen. It changes nothing that the server has not asked for. Part of CF3, and DA4, stay open. |

A copy changes the statement's text. The server refuses an open parameter that nothing uses, which proves that a mention is not in a literal or a comment.

## Why the rest stays open

A `numeric` has a float's shortest digits, and not its value. It rounds halves away from zero, and prints differently. So it cannot stand in for a float whose way through the statement is unknown, and the server shows only the first step of that way.
Rounding to 15 digits is what release 0.4 does, and a `Decimal` avoids it.

A float that is only converted, as by `to_jsonb`, loses nothing as a `float8`. It is a `numeric` there only if it came from JSON with more digits than a float has.
