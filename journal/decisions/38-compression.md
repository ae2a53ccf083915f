# 38. Images are not compressed

## The problem

On the mix, most of a hop's cost is its bytes: on the wire three times, and on two or three disks. The step that makes a traveller's image
could compress it once for all of those, and the next step expand it.

## What we tried

The mix, with 600 places on 16 nodes, one run each, on 32 cores shared with builds. Each pair has one binary and one seed. The last two pairs
ran back to back. No run had a violation.

| shape, hops | | hops/s | µs a hop | KiB on the wire | KiB to disk |
|---|---|--:|--:|--:|--:|
| records, 140,456 | plain | 32,983 | 319 | 30.9 | 35.7 |
| | LZ4 | 20,449 | 323 | 31.5 | 38.2 |
| records, 104,895, with smaller images | plain | 58,551 | 262 | 24.2 | 26.7 |
| | Zstandard 1 | 48,111 | 358 | 14.8 | 21.5 |
| blob, 140,456 | plain | 32,271 | 248 | 28.9 | 34.0 |
| | Zstandard 1 | 27,224 | 253 | 28.9 | 34.3 |

The rates mostly show what else the machine was doing. The other columns are steadier.

We expected LZ4 to halve the records. It saved nothing: a trial on 512 bytes turned nearly every image down. An image already names a dict's
keys only once, and what is left of a manifest is digits, which do not repeat. To shrink those takes an entropy coder. Zstandard saved 39% of the
wire, and cost 64 µs a hop by the profile. Counting the distinct values in 256 bytes skips a blob for next to nothing.

## The choice

Plain. Compression runs on the node's one thread, which limits a hub: the 99th percentile of a hop went from 81 ms to 392. It also makes a
large agent pay for all of its bytes at every hop, when it has changed three records.

It would win where the network or the disk is slow and cores are spare, or for agents that carry prose. We measured neither.
**The commit that compresses is `774df6f`.** The LZ4 version differed only in its codec and its trial, and was not committed.
