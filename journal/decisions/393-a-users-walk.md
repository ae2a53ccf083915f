# Trying everything as a user

## Python's loads and dumps

The goal is twice the command's time. These are seconds for a million rows of two fields, from two to four runs on a very busy machine.

| | load | dump |
|---|--:|--:|
| before | 3.0–3.5 | 1.6–1.8 |
| parsing a page in slices of 6 KiB, so that the garbage collector never sees its rows | | **0.9–1.1** |
| giving up the interpreter's lock every 512 rows, for the threads that send | 3.1–4.0 | |
| gathering each write in one `bytearray` | 3.2–4.0 | |
| that, in rounds of 7 MB | 2.9–3.5 | |

We guessed that the senders starved for the lock, and were wrong. `json.dumps` of the values alone takes 1.25 s, and the whole command 1.0. The `bytearray` stayed only because it is less code.
On 32 idle cores the dump's gain was smaller: 655,000–746,000 rows/s became 726,000–894,000, on a host where the command was a seventh slower. A load takes about 3 times the command's time, and a dump 2.2 to 3.8 times. **Both miss.**

## Files

We tried about 300 altered forms of CSV, JSON Lines, places files, arguments and programs. One kind was misread in silence: a row of totals, or a stray line, below a places file became a place.
Where the file has regions, the command now points that out. A capacity of `5000.0` was refused, and so was the guide's own example. Several errors did not name their cause.

## Timing joins

An agent that timed 1,000 joins saw 0.1 ms, and 36 to 90 ms for 16,000, which looks quadratic. The short loop ends within one turn of its place, where only fuel moves the clock.
A [passed join](202-joining-in-bulk.md) now takes a microsecond, as a step does. The ratio fell from about 350 to about 70. The short loop's time is still too low, and a join costs 2 to 12 µs.

## Backups

On 32 cores and one disk, with 3 GB in five depots, three backups ran at 490, 420 and 252 MB/s, and their restores at 169, 191 and 105. The goal is 200 for each.
A night kept 94% and 86% of its rate beside backups. In a restore each node's flushing thread is the busiest. A third of its time sorts keys that are in order, and compaction then writes them again. That was not changed.
