# Conditional writes, and writes whose outcome is unknown

## The problem

- A `PUT` with a stale `If-Match` overwrote the row and answered 200. Clients had no conditional write, so eight racing clerks took a stock of 3 to −3.
- An `add` without `once` got `unavailable`, whose remedy is to try again. The retry added twice.
- A repeated write whose answers had been dropped got `session_expired`, which says that its fate is unknown. The session still knew that it had applied.

## Entity tags

| option | verdict |
|---|---|
| A version in each row | It would catch a row that changed and changed back. But every row and every agent's write would pay for it, and old rows have none. |
| **128 bits of a hash of the row's text** | Chosen. Nothing is stored. A row that has changed back is the same row, so overwriting it loses nothing. |

A header becomes a check at the front of the write's transaction, so there is one mechanism. A failed condition is remembered in the session like any answer.
Otherwise a stray copy of the write could succeed later.

## Comparing and adding

`equals` compares numbers by their exact decimal value. Comparing floats would take `1234567890123.4567` for `…4568`, and comparing text would
refuse a client that reads `19.90` and sends `19.9`. `add` with `field` replaces only that field's bytes. It first added fractions as floats, to agree with an agent's `add`.
That gave wrong answers: taking 0.1 from 0.3 three times with `min` 0 was refused, and adding 1 to `1234567890123.4567` changed its last digit.
So an `add` with `field`, `min` or `max` is exact. One with none of them was released, and still adds floats. Exponents are bounded before adding, since `1e999999999` stands for a billion digits.

`equals` and `add` read the whole row on the replica's thread. So the rows that they read count towards the 64 MiB that one transaction may answer.

## `outcome_unknown`

Once a write without `once` has left its node, only an answer from the place about that write is passed on. Every other error becomes `outcome_unknown`.
That includes `unauthorized` and `place_retired`, which can also follow a write that has applied. Its status is 409, because `curl --retry` and many proxies
repeat a request after a 5xx.

## Dropped answers

Keeping every answer for two minutes has no bound, and making writes wait for room would let one client stall all others. So the repeat gets `answers_gone`,
which says that the write has applied. A failure's message is never dropped.
