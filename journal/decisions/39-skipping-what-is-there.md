# 39. Skipping what the other side already has: yes on the disk, no on the wire

## The problem

The mix was bound by the disk, at about 2.1 GB/s. 72% of its bytes are in images over 8 KiB, most of an image is the same from hop to
hop, and on 16 nodes an agent passes each several times within seconds. So a node is sent, and writes, bytes that it had a moment ago.
The two can be avoided separately, and we built both.

## The disk: quotations

The plan was content-defined chunks, named by keyed BLAKE3 and counted by reference. We did not build that, for a log has something
better than a hash: the bytes themselves, in the page cache. So `log/anchors.rs` only guesses where some bytes were written, and
`log/abridge.rs` reads them back and compares, in both directions, for as far as they agree.

- No hash is trusted, so an agent that chooses its bytes can at most waste a read.
- A match ends at the byte that differs, and not at a chunk's edge. That is why `records` gains about as much as `blob`.
- The table of guesses is 3 MiB, is never stored, and may be wrong. The read never waits for the disk: what is not cached is written again.
- There are no counts. An entry counts as lying in the oldest segment that it quotes, and the rule that we had does the rest: its group
  is asked to checkpoint, or it is copied whole, before that segment is freed. With that one line taken out, four of the log's tests fail.
  The model now writes edited copies of earlier data, and passes 10,000 seeds of crashes and 20,000 of damage.

## The wire: asking first

`1f049b5` cuts frames of 32 KiB or more into chunks of about 12 KiB, sends their BLAKE3 hashes, and then sends only those that are not in
the receiver's cache of 128 MiB. A miss needs no fallback, but the lane waits for a round trip. A cache for each connection would need no
question, but an agent seldom takes the same one of 240 connections twice.

## Figures

All have the trailing third copy, 600 places and one seed, and none had a violation. Those in a block ran one after another from one
binary, in the order shown. **The machine was shared with builds**, and 12 to 98 threads were runnable on its 32 cores, so rates and p99
can differ twofold by chance. Bytes are dependable, and CPU to about a tenth. *Quoting* gives the smallest entry that is abridged. The log's CPU
was sampled apart, and includes loading the tables. Bytes and CPU are for one hop.

| night, on 16 nodes unless said | quoting | asking | hops/s | CPU, µs | log's CPU | disk, KiB | wire, KiB | p99 of smallest, ms | peak MiB |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| mix | no | | 30,274 | 289 | 53 | 36.1 | 30.9 | 385 | 360 |
| | 4 KiB | | 21,904 | 247 | 58 | 14.0 | 31.0 | 617 | 355 |
| | 4 KiB | yes | 17,006 | 306 | 67 | 16.4 | 19.7 | 671 | 488 |
| mix | 16 KiB | | 37,143 | 249 | 54 | 17.2 | 30.6 | 307 | 403 |
| | no | | 56,126 | 255 | 50 | 32.0 | 30.1 | 224 | 360 |
| | 4 KiB | | 78,469 | 239 | 51 | 12.3 | 30.3 | 183 | 360 |
| mix | 16 KiB | | 52,383 | 249 | 56 | 16.8 | 30.3 | 237 | 375 |
| | no | | 49,906 | 274 | 58 | 32.7 | 30.1 | 185 | 333 |
| | 16 KiB | yes | 51,353 | 295 | 62 | 17.8 | 18.8 | 243 | 502 |
| mix | **64 KiB** | | 49,520 | 250 | 52 | 19.4 | 30.5 | 315 | 406 |
| | no | | 49,164 | 267 | 53 | 32.7 | 30.2 | 231 | 366 |
| | 16 KiB | | 52,949 | 245 | 55 | 16.9 | 30.8 | 188 | 366 |
| mix, 2 cores | no | | 6,353 | 296 | 68 | 38.7 | 27.9 | 535 | 165 |
| | 16 KiB | | 6,816 | 284 | 76 | 22.3 | 27.7 | 535 | 182 |
| | 16 KiB | yes | 5,699 | 339 | 80 | 24.7 | 18.8 | 549 | 243 |
| mix, records | no | | 28,823 | 287 | 48 | 36.8 | 31.6 | 847 | 343 |
| | 16 KiB | | 36,752 | 272 | 63 | 19.2 | 31.0 | 289 | 395 |
| 1 MiB | no | | 673 | 14,311 | 5,525 | 3,076 | 2,451 | 885 | 532 |
| | 16 KiB | | 2,155 | 7,619 | 1,896 | 534 | 2,293 | 366 | 484 |
| | 16 KiB | yes | 1,779 | 9,331 | 2,123 | 581 | 1,029 | 491 | 491 |
| 4 KiB | 16 KiB | | 87,908 | 141 | 27 | 10.9 | 11.3 | 116 | 252 |
| | no | | 123,166 | 135 | 18 | 12.5 | 11.2 | 80 | 223 |
| 4 KiB | **64 KiB** | | 134,521 | 148 | 23 | 11.1 | 11.2 | 92 | 257 |
| | no | | 90,731 | 139 | 22 | 13.4 | 11.2 | 113 | 257 |
| | 16 KiB | | 79,603 | 149 | 31 | 11.4 | 11.3 | 169 | 280 |
| mix, 128 nodes | no | | 22,674 | 1,051 | 131 | 49.2 | 30.8 | 245 | 141 |
| | 16 KiB | | 18,270 | 1,059 | 167 | 43.5 | 31.5 | 402 | 167 |
| | 16 KiB | yes | 17,439 | 1,144 | 181 | 42.8 | 26.4 | 435 | 209 |

Four earlier pairs, from another binary, without quoting and then with it from 4 KiB:

| night | hops/s | CPU, µs | disk, KiB |
|---|---|---|---|
| mix | 22,491 → 17,241 | 296 → 321 | 37.9 → 17.3 |
| mix, records | 28,387 → 37,638 | 323 → 333 | 38.4 → 16.9 |
| 4 KiB | 70,557 → 44,403 | 147 → 160 | 13.8 → 7.3 |
| 1 MiB | 655 → 1,568 | 13,733 → 10,280 | 3,179 → 758 |

A first pair, before the third copy trailed, went from 11,728 to 8,799 hops/s on the mix, and from 60 to 28 KiB.

Later, on a 32-core EPYC that ran nothing else, with seed 5 and three alternating runs of each:

| quoting | mix, hops/s | mix, disk a hop, KiB | 4 KiB, hops/s |
|---|---|--:|---|
| no | 71,927 · 81,178 · 74,443 | 32 | 155,626 · 155,056 · 144,928 |
| **64 KiB** | 102,929 · 99,424 · 99,204 | 17 | 158,437 · 151,611 · 148,857 |
| 8 KiB | 103,767 · 102,676 · 101,772 | 12 | 151,221 · 146,217 · 147,906 |

## What we chose

**Quoting stays, from 64 KiB.** The mix writes 40% less for no more CPU. Where the disk was surely the limit, at 1 MiB, the rate is two to
three times as high. On the quiet machine the mix is a third faster, which the noise of the shared one had hidden, and 4 KiB is unchanged.
Quoting from 8 KiB gains about 2% more on the mix and loses about 3% on 4 KiB, both within the spread of the runs.

We expected a threshold of 16 KiB to leave small agents alone. It did not, since a busy place puts many in one record, and they paid 9 µs
a hop for little. From 64 KiB that is within the noise. A cluster with a slow disk and CPU to spare would do better with 4 KiB.

On 128 nodes, where agents seldom come back, the log's thread takes a quarter more CPU to write 12% less. The one run there was also
slower, which we could not tell from noise.

**Asking goes**, in `6e87f2c`. It sends 30 to 55% less on 16 nodes, but cost a fifth more CPU every time, and up to 130 MiB a node. The
sender hashes every image for each peer, hit or miss, and the receiver still copies it. These nodes talk over loopback: where the network
is the limit the answer may differ, though the round trip would cost more there too.

## What quoting costs

About 400 lines. Freeing a segment may now copy more than the segment holds, so nothing is quoted while the disk is short of room. On a
file system that cannot read without waiting (`RWF_NOWAIT`), nothing is ever quoted, and the search is wasted.
