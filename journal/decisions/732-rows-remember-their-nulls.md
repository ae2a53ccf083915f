# 732: Rows remember their JSON nulls

## The problem

[660](660-json-values-with-two-meanings.md) marked the agent whose query had met JSON's `null`. That was too little, because rows go to other agents (TR2). It was also too much, because an agent may never use the value (TR3).

## The options

| | |
|---|---|
| A second `None` in the machine, which `is` takes for the first. | The only exact answer. It changes the format of images, and every test for `None`. |
| Send the mark with every result and message. | It spreads the false refusals. |
| Mark only for a table's own column, and not for `doc -> 'field'`. | `jsonb_set` with that `None` would silently erase the whole document. |
| **Mark the row, which marks whoever takes the value out.** | Chosen. The others were not built. |

The row overrides `__iter__`, so that copies such as `dict(row)` go through its methods. The test tries 19 ways to take the value. A built-in table stores a row without them, so the mark is lost there.
