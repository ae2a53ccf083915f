# 36. What a visit costs the machine

A hop is a restore, a short step and a save. `cargo bench --bench visit` drives `examples/reconcile.py` through those with a fake
host, 64 MiB of agents in turn so that images are cold. The machine was shared, at a load of 25 to 65 on 32 cores, and single runs
differed by up to a factor of two. Each time is the least of four runs, old and new alternating; the worst mean is in brackets.

| cargo | visit before, µs | after | image before, bytes | after | first step, µs | last step, µs |
|---|--:|--:|--:|--:|--:|--:|
| 4 KiB blob | 7.0 (10.6) | 5.9 (6.5) | 5,330 | 5,091 | 40 → 36 | 18 → 15 |
| 4 KiB records | 9.7 (11.7) | 8.7 (14.3) | 5,901 | 4,483 | 98 → 62 | 56 → 48 |
| 128 KiB blob | 56 (77) | 16 (30) | 132,218 | 132,261 | 474 → 313 | 126 → 117 |
| 128 KiB records | 44 (61) | 19 (30) | 135,531 | 107,769 | 2,191 → 1,088 | 1,256 → 1,122 |
| 4 MiB blob | 1,985 (2,158) | 334 (484) | 4,195,453 | 4,201,449 | 16,874 → 10,910 | 3,675 → 3,351 |
| 4 MiB records | 1,182 (2,587) | 445 (518) | 4,432,126 | 3,440,665 | 91,196 → 43,059 | 45,930 → 43,790 |

A whole hop costs a cluster about 200 µs of CPU, so at 4 KiB the machine was never the limit. What it could give was fewer bytes,
each of which is sent and stored several times, and a shorter hold on the node's thread by large agents.

## Large images: a checksum for each part

The profile of a 4 MiB visit was two hashes of the image and a copy. Three ways to cut that were weighed, and one was built.

- **No checksum**, since links and logs have their own. But nothing else covers an image from where it was made to where it is used.
- **Hashing while copying.** It spares only the second pass's cache misses.
- **A checksum for each 8 KiB, passed on unread.** Nothing is hashed unless it is read or changed. It costs 0.15% in bytes. Damage
  is noticed later, when the part is used, with the same outcome: that agent fails. This one.

`save_exact` must give the same bytes for the same graph, so it cuts parts afresh; the exact saves inside `save` keep them.

A 4 MiB visit now holds the thread for about as long as a trial's fuel does. So large agents stay on it: sending one to a worker
would store its image once more.

## Fewer bytes

A record of six fields is four objects, since its three strings are a byte too long to live in a value. It took 85 bytes, of which 16
were ends and 12 were references. Lengths of a byte and runs inside records make that 66. Lengths also stay the same when an earlier
object grows, where every later end used to shift.

The temporaries that built the cargo never rode along: a first save is exact. What did was each stop popped from the route, until
the next exact save, which came every 4 saves for the 4 KiB blob and every 24 for the records. Short lists of plain data are now
leaves, copied without decoding, so tracing is cheap enough for a credit of 40 a save, where it was 8. That is every save and
every sixth, and took the images from 5,168 to 5,091 bytes and from 4,880 to 4,483. The blob's last thousand bytes are nearly all
the route and the findings themselves.

## Small things

The cache of what classes inherit was filled (6 KiB) and warmed at every step; it now stays with the thread while it holds only frozen
classes. A trial no longer keeps its reads. Slices, items of `bytes`, dict displays, `to_bytes`, `hex` and JSON strings have quicker paths
at the same price in fuel. The programs in `benches/interpreter/` did not move: their profiles are flat, or all dispatch.

## Wrong guesses, and what is left

- **That adding up lengths would be free.** It was a quarter of a 4 MiB visit of records until long lengths were found by `memchr`,
  and 9% of a small one until the arena remembered where the last object ended.
- **That allocations were the cost of a small visit.** Removing several gained about a seventh. The largest item is the first read
  of the cold image.
- A touched list is still decoded whole: 52,000 references are one fill. With the table of lengths and the empty pages, the untouched
  records of a 4 MiB agent cost a few nanoseconds each, beyond the copy.
- First and last steps of large records are still as costly as 100 visits each. They run on workers, after a trial of a third of a
  millisecond at most, and the last stores its image once more than it would have. That was left alone.
- An exact save of a large heap of small objects runs on the node's thread, about every 120 saves for the 4 MiB records.
