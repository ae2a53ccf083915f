# 533: Values that go back unchanged

## The problem

Python's types hold less than PostgreSQL's, so copying a row could change it silently (CN9). The conversions are in `sql.py`, which is part of each program. Old programs must work with the new driver, and new ones with the old.

## The options

| | |
|---|---|
| Raise for whatever does not fit. | It would refuse `age()`, and every JSON string, which programs read safely. We raise only where no Python value is close, as for 24:00. |
| New classes for intervals and JSON. | Programs would have to change. |
| Send back the server's own bytes. | It covers every type at once. But an old node's driver would take them for text. |
| **A subclass that remembers the original text, only where something would be lost.** | It compares and prints as before. Only `type(value)` differs. |

The originals are a new key of the answer, which an old program ignores. A list with no typed item, and a JSON string, have OIDs that no type has, which an old driver treats as unknown, as it did before. So no format changed.

At first every JSON string and every array of JSON had a subclass, and such an array always went back as `jsonb[]`. That broke programs which use these values for something else (TE5).
Now only a value that would change silently has one, and an array raises if the statement wants an array of JSON.

`None` cannot be subclassed, so JSON's `null` still goes back as `NULL`. Raising for it would refuse every `doc -> 'field'` that is null.

Writing a `"char"` beyond ASCII in octal worked with PostgreSQL 15, and changed the value with 13. It now raises.
