# 1220. A float is a `float8`, except where it is itself stored or cast as a `numeric`

## The problem

PostgreSQL keeps 15 digits when it turns a `float8` into a `numeric`, so 12345678901234.56 was stored as 12345678901234.60 ([CB2](../bugs/CB2-digits-rounded-into-numeric.md)).
Three fixes each made the parameter a `numeric` in some set of statements ([decision 1171](1171-each-use-of-a-long-float.md)), and each changed answers that release 0.4 had right.
The last one still did: with `1 / 3`, `floor(3.0 * $1)` gave 0, and `where n = $1` lost its row. Whether a statement computed in floats or in decimals depended on the number of digits in the day's data.

## The options

psycopg 3 and the JDBC driver always send a `float8`, and leave the rounding to the server. That is from memory: neither was run here.

| | |
|---|---|
| Always a `float8`, as they do. | It needs no question to the server, and keeps every answer of release 0.4. But CB2 comes back in the plainest `insert`. |
| Always a `numeric`, or of no type. | `3 * $1` is no longer 1 for a third, and `select $1` is no float. |
| A `float8`, and refuse a long one if the statement makes a `numeric` of it. | It refuses `0.1 + 0.2` for a `numeric(12, 2)`, which is everyday use in release 0.4. Nothing in a float says whether its last digits are noise. |
| A type of our own, with an implicit cast to `float8` and an exact one to `numeric`. | It needs a new schema in every database, and breaks `coalesce($1, 0)`. |
| Read the casts from `debug_print_parse`. | It fills the server's log. |
| **A `float8`, except where the statement stores or casts the parameter itself as a `numeric`.** | Chosen. Whatever computes with a float, or compares it, does so as in release 0.4. |

## How the driver knows

The server infers `numeric` for such a use, and also accepts `money` there. `money` can be stored or cast as a `numeric`, but not added to one, compared with one, or passed to a function for one.
It can be multiplied and divided, so an operand of `*` or `/` is left out first. A first version also left out `2 * $1::numeric`, which an independent tester (a model) noticed. That is exact, since the server has inferred the type from the use's direct neighbour.

This replaces the comparison of the result's columns before and after, and a round trip with it. A statement that does not convert a long float is now sent exactly as release 0.4 sent it.

## What no rule can fix

`total + $1` and `3.0 * $1` are both an operator between a `numeric` and the float. Decimal arithmetic keeps the cents of 12345678901234.56 in the first, and makes the second less than 1 for a third. Float arithmetic does the reverse.
So one of the two must give way, and we keep what release 0.4 and other drivers give. `total + $1::numeric` asks for the other, and is exact.

A float that passes through a `values` subquery, `unnest` or `coalesce` is rounded by the server too. The same proof with `money` would work for the first two, but not once the statement has a `*` anywhere, and not beside a short float in another row.
A rule with such exceptions cannot be stated to a user, and its forerunner caused DA1 to DA3.

## What it cost

`total = total + $1` was exact for a float of over 15 digits in the build before this, and is now rounded as in release 0.4.
