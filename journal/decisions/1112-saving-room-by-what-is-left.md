# The store saves room by what is left

## The problem

zstd began once the free space was under four times the store, and trimming under twice. So both ran on a disk of the size that the manual asks for. In the full night they cost about 70 µs a hop, while 10 GB of 25 stayed free.

**We took that room to be spare, and it was not.** A node's account counts what its store takes, garbage included. It is tight at about 57% of the disk, and refuses launches at about 64%.
A later night on those machines lost 1.2 GB to other files, and one node then refused launches for five minutes, with 8.7 GB free and about 2 GB of garbage.

## The rule

Each step comes a little before what it guards against. Stores of under about 2 GB keep the old rule.

| free space is under | the store | on a large disk, the store is then |
|---|---|--:|
| 1.5 × the store + 2 GiB | uses zstd for bases, unless they are *hot*: read about once over | 40% |
| 0.75 × the store + 2 GiB | is trimmed to a ninth of garbage. Unread bases in LZ4 are compressed again, until a sixth of the store is left so | 57% |
| 0.5 × the store + 2.5 GiB | uses zstd for hot bases and unread upper runs too, and compresses all bases again | 66% |
| 0.5 × the store + 2 GiB | is trimmed to a twenty-fourth of garbage | 67% |

The last two steps make a full disk hold more than it did. Before, what was written in the first fifth of the disk stayed in LZ4, and the garbage stayed too.
A very quick load can still be refused a few percent sooner than before, until trimming has caught up. That is a calculation, and we did not run it.

## Figures

The benchmark of [1110](1110-flushes-keep-ranges-current.md), second half, side by side, once each. It has few sleepers, so its sizes differ more than a night's would.

| µs a visit | read | compaction | store, MB |
|---|--:|--:|--:|
| before: zstd and trimming, as on a disk of three times the store | 53 | 63 | 753 |
| after, on such a disk: neither | 30 | 25 | 1,025 |
| after: the first step | 39 | 36 | 840 |
| the second | 27 | 45 | 806 |
| the third, which is the old rule | 41 | 54 | 748 |

| by itself, against zstd and trimming at 41, 51 and 749 | read | compaction | store, MB | kept |
|---|--:|--:|--:|---|
| LZ4 for hot bases | 26 | 46 | 805 | yes |
| the same, trimmed to a twelfth | 25 | 51 | 773 | no |
| LZ4 for unread upper runs | 41 | 46 | 758 | yes |
| no compression for those | 42 | 48 | 759, and 785 in the first half | no |

At first, trimming took a hot base that had just been rewritten for an unread one, and compressed it again. Reads then took 34 µs, not 27.

## What stands in the way

The full night's disks are at the second and third steps throughout, so it gains little from this. The account could leave out garbage, since trimming would free it.
We did not build that. The engine cannot tell an overwritten row from a new one between old ones, so the account would admit work that then had no room to finish.
