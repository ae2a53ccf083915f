# 660: JSON values with two meanings

## The problem

[533](533-values-that-go-back-unchanged.md) left two values that changed silently when a row was copied: JSON's `null`, and a JSON string that spells an object or a list.

No driver can always send the right null. There is one `None`, so `write(read())` and `read(); write(None)` make the same calls, and mean different things.

## The options

| | |
|---|---|
| Read JSON's `null` as an object of its own. | `is None` would silently become false in programs that work today. |
| Raise when it is read. | It refuses every `doc -> 'field'` that is null, in programs that never write it. |
| Always keep the string. | That was tried, and silently broke programs that pass it on to be parsed (TE5). |
| **Refuse where the doubt would be stored.** | Chosen. The first two were not built. |

An agent remembers that it has read JSON's `null`, and marks each `None` that it passes from then on. The string has a subclass. The server says whether the parameter is JSON, and whether the transaction has written.
Only if all three hold does the transaction raise, with a message that says how to state either meaning. That also refuses a `None` that did mean `NULL`, which we prefer to changed data.

The marks are OIDs that no type has, and a key of the answer. Old drivers and programs ignore both, so no format changed.
