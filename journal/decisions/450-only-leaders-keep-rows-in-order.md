# 450. Only leaders keep rows in order

## The problem

Every write went into four persistent trees: the leader's two states, and one at each follower. Followers first decoded it into separate strings. Each state looked into the files for each delete.
After a flush, each replica compared its tree with the flushed copy and rebuilt it, which stalled the busiest place for 11 ms ([341](341-stalls-at-the-busiest-place.md)).
Yet a follower read a row only to repeat a table call from an agent at another place.

## The design

- A record has a step's writes as one packed text, with the total size of the rows that they replace. A replica adjusts the totals, and appends the text to the table's *backlog*. The flush sorts it.
- The leader makes each write once. Its committed tables are a copy that it took when it proposed the record.
- When a flush begins, the leader's rows go beneath a new overlay. When it ends, the new base takes their place. So a rebase touches no row.
- Only the leader carries out a table call. The record has the writes and the answer.
- Neighbouring deletes share one search of the files, at the leader only.

## What each change gains

These are µs a hop in single profiles, on eight cores of a very busy machine. Like runs differ by a tenth or more. The profiles include the load of the tables.

| change | what was measured | before | after |
|---|---|--:|--:|
| the backlog (`b38620c0`), money night | followers apply records | 60 | 24 |
| | the leader commits them | 31 | 16 |
| | rebasing, without the copy at the start of a flush | 10 | 1.7 |
| | the leader records a step's writes | 11.5 | 15.4 |
| | sorting in the flush | | 10.5 |
| the same, plain night | followers apply records | 18 | 10 |
| | the leader writes a row, and commits the record | 15 | 14 |
| a scan is gathered as bytes, and checked for being text once (`a49c517a`) | `Table::scan`, and then the function around it | 47 | 35 |
| writes in the order of their keys stay a list (the same) | making the list of writes | 3.3 | 0.5 |
| a page moves its tail once for a write (the same) | `Table::set_all` | 12.4 | 11.5 |
| a backlog's chunks are not regrown (the same) | appending | 5.2 | 5.2 |
| members are looked up once a turn (`e8018b9c`) | `View::context_at` | 3.5 | 2.2 |

**The first five rows flatter the change:** the earlier night loaded 3 million rows and the later one 2 million, so they had 53 and 39 writes for each hop. In the plain pair, an unchanged step also fell by an eighth, and in the last five rows unchanged code fell by 8%.

In two profiles of the real night at full size, on different machines and with other work merged in between, `Table::set_all` fell from 2.7% of the CPU to 1.0%. Sorting and appending took 0.8%. All the work of replicas went only from 25.5% to 23.9%.

## The result

`1b833eff` ran in turn with a build of it that had only these changes, with three nodes and 600 places, on eight cores of that machine. Each pair had its own seed, and the machine was busiest during the third. No night had a violation.

| night | | before | after |
|---|---|---|---|
| money, the mix, a million rows, 1,500 agents | µs a hop | 725 · 756 · 1,082 | 623 · 688 · 1,004 |
| | hops/s | 8,540 · 7,947 · 3,065 | 10,127 · 9,107 · 3,661 |
| | thousands of rows loaded a second | 467 · 502 · 254 | 600 · 611 · 249 |
| plain, 4 KiB, 4,000 agents | µs a hop | 207 · 235 · 274 | 223 · 223 · 272 |
| `--talk`, 1,000 agents, while the other load swung widely | µs a hop | 725 · 1,004 · 801 · 700 | 933 · 816 · 734 · 669 |

So a money hop costs 7 to 14% less. **A plain hop gained nothing that we could measure, and its goal of 95 µs is missed.** What its followers save is within the noise. The leader's copy for each record
makes the next write copy a path of the tree, and then free the old one, which takes 3 to 4 µs: about as much as the second write did.

## What it trades

- A new leader sorts its backlogs and builds its trees, and reads its small tables from the store. In one night of 500,000 rows with two kills, the longest stall was 0.31 s. We did not time that work by itself.
- A backlog keeps every write to a busy row until the flush, so such rows make flushes due sooner. The leader's tree is a second copy that is not counted, as its second state was not. Large values are no longer shared between the two.
- A table call's answer is in the log, even for a short scan.
- During a flush, a read passes through two overlays.

## A wrong guess

A flush leaves out a row that has come and gone since the last one, and at first a new leader did too. But a flush that is under way at the election may hold that row, which then came back.
The random test in `store/stored_tables/tests.rs` found it at once. None of the 477 transcripts did.

## Not built

| option | why not |
|---|---|
| One state at the leader, or agents that pass through its committed state undecoded | Storing and settling them there takes about 3 µs of a plain hop. |
| Followers apply nothing until a flush | It could save about half of their 10 µs, by our estimate. But they would hold two seconds of images: about 1 GB of the mix at 39,000 hops/s. |
| Copies of the tables only while clients read | It would save those 3 to 4 µs, but only in nights without clerks, and a first read would wait for a commit. |
| Writes read in place from the record | Decoding them takes 2 to 3 µs of a money hop. We expect most of that to be the first touch of their bytes, which would remain. |

A profile by source line found nothing else over 2.2 µs in a replica's own code, apart from the tree of rows.
