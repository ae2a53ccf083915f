# Merges copy blocks, and share commits

## The problem

On the four machines, compaction took 82 to 119 µs a hop, where the engine's benchmark predicted 50. A third was zstd. A fifth was the kernel, and another seventh was asking the policy and writing the manifest, which has every run.
We expected too many bytes. But counted by kind of key, a node flushed 25 MB of rows a second and 6 of all else, and merges above the bases read only 1.6 times what was flushed. Little that is flushed dies soon after: running agents were 1.3 MB a second.
**So the bytes were few, and each was dear.**

## The changes

| change | by itself |
|---|---|
| **A block that no other run reaches into is copied as it is stored,** after its checksum. After data that would not compress, a quarter as much again is not tried | Compacting 100 loaded rows takes 38 µs in place of 65, and with zstd 61 in place of 144. A visit's compaction takes 22 in place of 24, and with zstd and trimming 48 in place of 54 |
| **One commit serves all the merges that are due,** up to a file's size, and the files to empty are worked out once for each | The benchmark has too few shards to show it. With the copying, and [1110](1110-flushes-keep-ranges-current.md)'s first change, the four machines' compaction fell to 36 µs a hop, in one window. Commits and the policy went from 13.4 to 4.6 |
| Each flush starts one compactor, not four. A commit lists the files once, not three times | Not timed. The profile bounds them at 3 µs |
| **A purge ends once a later flush shows that nothing has shrunk** | See below |

The benchmark is that of 1110. A copied block's number of entries is an estimate, which only the policy uses.

## The purge after a restart

In at least 12 of 16 windows that followed a restart of the nodes under load, a thread was rewriting the whole store: up to 100 µs a hop, for minutes. The full night had a kill every three minutes, so part of its "trimming" was probably this.
A start takes the store's size as the most that was ever live, and purges if the states are a sixteenth smaller. A node counts each replica only once it has run, and it flushes at once if it has spaces to forget, as it does after replicas have moved.
We infer that this first flush reported too little. **We did not reproduce it:** a night on one machine, with five kills, a roomy disk and no moves, had no purge.

A purge now looks at the latest flush's figure before each shard. And a slight shrinkage, as when a large replica moves away, causes one only if launches may soon be refused. Otherwise it waits until the store is idle, as on a roomy disk.

## What failed

| | |
|---|---|
| Other parameters for zstd: longer matches, smaller tables | No quicker. Level 1 takes 3.0 ns a byte for 0.50 of the size, level −1 takes 2.3 for 0.59, and LZ4 1.4 for 0.66 |
| Blocks of 16 KiB | A tenth quicker for each byte, but a scan would read a fifth more |
| Four times the allowance for mostly unused files | 13% fewer bytes written, 3% less time, and 2 to 4% more disk |

## What is left

Most merges above the bases are not due to growth. They move a quiet shard's runs out of a file that the others have left, about every 8 s for each shard. Holes in files would avoid that, but release 0.4 checks whole files.
A flush costs about 25 µs a hop, of which the engine has half. The rest is sorting rows (5), compressing outcomes (3) and encoding headers (3), at each of three replicas. Nothing there is over 2 µs by itself.

## Why `wakeups:remote_reads` writes gigabytes

Its three nodes wrote 11.1 GB in flushes, 0.5 in logs and 0.1 in compactions. Each of 300 agents reads a row of 4 MB twice. They do not fit in memory, so each is swapped out with the first answer in its image, and the second in its outline.
That is 2.4 GB at each of three replicas, and agents and letters that a flush catches on their way add half as much. The log deduplicates them and compactions compress them, but a flush does neither.
So nothing is rewritten in a loop. We did not change it. LZ4 for a flush's large values would remove those writes, but only for values that compress.
