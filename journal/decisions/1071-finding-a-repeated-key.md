# 1071. Finding a repeated key in a file of 100 million rows

`table load --csv` streams its rows, and a bad line stops it once the lines before are durable. A second row with the same key must stop it in the same way, before it replaces the first.

| option | why not |
|---|---|
| A set of hashes in memory | It takes 1.6 GB or more at 100 million rows. |
| Conditional writes at the places | They cannot tell this file's row from an earlier load's, which a load must replace. |
| Check the whole file first | It needs a copy of standard input on the disk, and nothing loads meanwhile. |
| A Bloom filter alone | It would refuse sound files. |

Those were rejected on paper. We keep the latest 900,000 hashes in memory, and the rest in sorted temporary files that are merged eight at a time. A Bloom filter of 128 MiB stands before the files.
A file of fewer rows needs neither. Each hash has 88 bits and a random key, so a false refusal is rarer than one in 10^10 such files, and would not repeat. Rows are parsed on one thread and checked on another.

## Measured

A debug build at idle priority, on 32 cores with a load of over 100, so only CPU time and memory mean much. Four million rows went to one node.

| | the command's CPU time | its peak memory | time |
|---|---|---|---|
| `--later-wins`, with no check | 7.6 s, 8.1 s, 7.3 s | 204 to 222 MiB | 12.9 s, 24.7 s, 21.9 s |
| with the check | 10.3 s, 9.9 s | 231 to 253 MiB | 16.4 s, 22.1 s |

The check alone, optimised and with its files in memory, took 96 s and 191 MiB for 100 million keys, and then found each of 1,001 repeated keys with its line. A whole load of that size has not been run.
