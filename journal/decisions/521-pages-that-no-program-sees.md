# Pages that no program sees

## The problem

`items()` reads rows ahead, a page at a time. Results depended on where pages ended (SP2, KN17, SP5).

## The options

Only the last was built.

| option | why not |
|---|---|
| Raise an error after a hop or a write | A courier's loop is the natural program. |
| Read each row by itself | From another place, that is a round trip for each row instead of each 256. |
| Keep a snapshot | It would have to survive failovers, and last as long as any agent holds the iterator. |
| **Drop the rest of a page after a wait, or after a write into it** | A loop that waits in each turn reads again in each turn. |

The machine tracks which pages are current, and saves none of that. So a copy of the iterator, or a restored one, is right with no more work.

One wait spares remote pages: another loop's wait for a page after its first. Otherwise two remote loops spoil each other's pages at every row (TF4). The machine may be
restored after that wait, so the waiting loop carries the other pages' tokens in a variable.

A node of format 13 must link programs that we build, so there can be no new native. The new questions go to the existing one. An old node answers them with
`TypeError`, and the loop then reads row by row.
