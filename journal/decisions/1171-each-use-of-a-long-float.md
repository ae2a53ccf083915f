# 1171. Each use of a long float

## The problem

The server rounds a `float8` to 15 digits on its way to a `numeric`, and the type that it infers for a parameter does not show all the routes (CF3).

## The options

| | |
|---|---|
| A `numeric` only where the server infers one. | CF3. |
| A `numeric` unless the server infers a float. | The first fix. By reading: `3 * $1` with a third becomes 0.9999999999999999, and a short 2.5 that goes along is rounded to 3 in an integer column, where a float gives 2. A parameter that was also returned was still rounded. |
| Find the casts in the plan. | Not built. It needs a generic plan of each statement, and a parser for its text. |
| **The same, but an operand is a `numeric` only beside a `numeric`, and uses that differ get a copy of the parameter.** | Chosen. |

A copy changes the statement's text. The server refuses an open parameter that nothing uses, which proves that a mention is not in a literal or a comment.

## Short floats

One `float8` in a `values` list, a `case` or a `union` makes floats of the others. Short floats therefore go along if the server shows that they would do so.
We first asked about them in parts when the server refused to have all open. On a real server that rounded nine of about forty statements: a `values` list with open types is `text`, which no `numeric` column takes, and a part alone looks like a float.
Now all that are not operands go along in that case. A short float is then written as `2.0` and not `2` if it becomes text, and a half is rounded away from zero if it becomes an integer.
