# 760. Writes that leave no trace

## The problem

[Entry 640](640-what-an-agent-may-have-stored.md) takes a new first value unless an assignment may have stored the old one again. [TR4](../bugs/TR4-a-setting-is-overwritten.md) showed eight other ways to store it.

## The options

| option | outcome |
|---|---|
| Record each write in the image | Not built, for the reasons in 640. |
| Refuse any corrected entry of a table that the agent has written to | Not built. It is sound, but refuses a corrected setting beside a counter, which was TP4. It says nothing of globals. |
| Follow each object through the library's code | Not built. By reading, `json.dumps` alone puts its argument in a dict, after which any item could be that object. |
| **List every kind of write in the program's code, and refuse for the state that the library's classes keep** | Chosen. |

A class of the library keeps the attributes that its methods assign to `self`, and the containers in them. Its code is not searched, so there the second option applies.

More kinds of write would have meant more refusals: one `setattr(row, name, value)` could have set any global. So a write to an unknown object now counts for a module, a dict or a set only if that has leaked,
which is to have been put in a variable or a container, or passed to a function.

## What stays a judgement

The library's functions that write to an argument, such as `parse_args`, are listed by name. A setting that the library keeps in a plain global of its own is not checked. One in a list of one item, as `csv.field_size_limit` has it, stays the agent's.

## What failed

- We expected `discard` of a missing key to give the agent its own copy of the set, as `add` of a present one does. It does not, so tables that the agent has not written to are checked too.
