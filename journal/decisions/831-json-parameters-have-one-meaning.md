# 831. JSON parameters have one meaning

## The problem

JSON's `null` and SQL's `NULL` are both `None`, and a `str` may be a JSON string or a JSON text. Marks on the values that were read told them apart, but were lost in a table, in a list and between agents (TR2).

## The rule

A bare `None` or `str` raises `TypeError` where the server wants JSON, and `Json(value)` says the first meaning. New programs send those with an OID of their own, so stored programs keep their meaning.
A node of release 0.3 takes that OID for an unknown type, and so does not refuse it during a roll. [That changed values](../bugs/UH1-a-second-look-at-the-drivers-and-csv.md), so other OIDs are sent now.

## Numbers, booleans and lists of them

These have declared types, and the server casts none of them to JSON. Only the last option was built.

| | |
|---|---|
| Send them with no type. | `select $1` would return text, and `$1 * $2` would be ambiguous. |
| Parse every statement in a savepoint. | Two more messages for each statement that has a number. |
| **After a parse has failed on types, run the transaction again, and parse in savepoints then.** | Statements that worked before pay nothing. The others pay one more run, and leave errors in the server's log. |
