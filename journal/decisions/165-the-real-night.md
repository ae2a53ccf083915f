# The variants of the real night, and how each is checked

## The problem

The plain night touches one small row, and has the cluster to itself. The real one scans, computes, has tables larger than memory, and shares the cluster. Each of those needed a load, and a check that is exact and still streams.

| question | chosen | the other way |
|---|---|---|
| How is a scan checked? | Each visit corrects its aisle's first row, so that row's `rev` orders the aisle's visits. The totals that they saw must then form a chain, as a SKU's quantities do. | A chain for each row needs ten findings a visit, and would not check the rows that were only read. |
| How are 100 million rows checked afterwards? | Each row is drawn again from the seed, and must match to the digit, apart from `qty` and `rev`. Those two go into a sum with random weights, which each visit has also added to. | Keeping every row's expected value takes gigabytes in the checker. |
| How is the arithmetic checked? | The loop is an affine map, so the checker squares it, in about 20 steps for an agent. | Running it again is 12,000 turns a hop, on the cores that are being measured. |
| What do clerks write? | The row that they have just read, on condition that it is unchanged. So they conflict with visits, and an ignored condition breaks a chain. A tally in the same transaction shows stale reads and repeats. | Rows of their own would never meet a visit's lock. |
| How do sleepers wake? | By a cancellation, which they catch. | A timer needs the night's length beforehand. So 2 million timers that fall due together are not tested here. |

Aisles have 50 to 500 rows log-uniformly, which gives a mean of 195. The busy ones are scattered over the table, or they would share blocks and compactions.

## A wrong guess

The first checker expected every working visit to count old dates, and only the money form does. Its own test, which plays a night by hand, made the same mistake, and passed. The first real night showed it.
