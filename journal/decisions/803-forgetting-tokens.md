# 803. Old tokens are forgotten

## The problem

The map listed every token that was ever granted, so that a late copy of a grant could not bring a revoked token back. To bound the map, a cluster could grant only 8,192 in its life. A token for each hour would use those up within a year.

## The options

| | |
|---|---|
| No limit | Every node gets the whole map at each change, and searches the list for each request. |
| Eight bytes for each dead token | It still grows for ever, and needs a new format. |
| Forgetting by age | The answer would depend on a clock, and grants have no date. |
| **Forgetting by count** | A dead token goes once 4,096 later ones have been granted. A copy of its grant would have to be later than all of those. It needs no new format, and the list never exceeds 12,288 entries, apart from operators' tokens. |

The limit of 8,192 now counts valid tokens. An owner whose every token has been forgotten is like a new one: its next token has a new seal key, and a reader's token for it has no tables to inherit.
