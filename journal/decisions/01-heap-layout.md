# 01. The heap's layout

**Decision: a slab of enum objects that stay encoded until touched, with dict keys stored once per image.**
The spike is `spikes/heap-layout` at commit `b685fbd` (`cargo run --release`); the next commit removes it.

## The problem

An agent's state is thousands of small records, of which a visit touches a few. Every hop saves and restores it, and every
byte is replicated three times and sent over TLS. Save plus restore must be at least 5 times faster than pickle. The whole
library is written against the layout, so it had to be chosen first.

## The options

Values are 16 bytes, with strings of up to 15 bytes inline. A dict is a vector of pairs. Every image has an xxh3 checksum.

- **A, traced.** A slab of enum objects. Save traces and encodes them all (tags and varints); restore decodes them all.
- **B, flat.** One bounds-checked little-endian arena that is itself the image. Save and restore are copies.
- **C, lazy.** A's slab, but a restored object stays encoded, found by a `u32` offset table, until first touched.
  Save copies runs of clean bytes, and encodes only dirty and new objects.
- **C + shapes.** C, but an encoded dict names its sequence of keys in a table that only grows. Decoded dicts are unchanged.

## The numbers

A list of dicts of six fields (two ints, a float, two short strings, one 28-byte string). A *hop* is restore, change three
records, append one, save. *Read all* and *update all* are restore, touch every record, save; only the former reads the long
strings. Times are medians and include freeing. *Read* and *update* find a record by index and its fifth key, on a decoded
heap. Rust 1.95, CPython 3.11.7, a shared Xeon. Pickle (protocol 5, collector off, no visit) is `dumps` for the first
save, and `dumps` + `loads` for the hop.

| 125 records | bytes | first save µs | hop µs | read all µs | update all µs | read ns | update ns |
|---|--:|--:|--:|--:|--:|--:|--:|
| A | 12,702 | 5.3 | 27.3 | 28.7 | 28.5 | 10.0 | 18.8 |
| B | 34,060 | **2.4** | 5.0 | **6.2** | **6.0** | **7.7** | **11.4** |
| C | 13,711 | 5.5 | 3.3 | 27.5 | 25.2 | 12.1 | 21.1 |
| C + shapes | **10,240** | 5.8 | **2.9** | 20.0 | 18.3 | 12.0 | 21.3 |
| pickle | 10,919 | 36.0 | 93.2 | | | | |

| 115,000 records | MB | first save ms | hop ms | read all ms | update all ms | read ns | update ns |
|---|--:|--:|--:|--:|--:|--:|--:|
| A | 12.2 | 6.3 | 27.1 | 29.2 | 29.3 | 11.9 | 21.5 |
| B | 31.8 | **4.0** | 8.1 | **10.4** | **9.9** | **9.9** | **13.0** |
| C | 13.1 | 5.9 | 4.1 | 29.7 | 26.3 | 15.2 | 22.9 |
| C + shapes | **9.9** | 6.2 | **3.4** | 20.4 | 19.2 | 14.9 | 23.5 |
| pickle | 10.2 | 86.8 | 182.4 | | | | |

This is the second of two runs, with glibc told to keep freed memory (`MALLOC_MMAP_MAX_=0 MALLOC_TRIM_THRESHOLD_=4000000000`).
With glibc's defaults, B's large hop took 35 ms and its read-all 38 ms, presumably in page faults on fresh 32 MB buffers.
The other layouts' hops were within 3% of the table, and pickle's large case took 197 ms.

## Why C with shapes

- Its hop beats pickle 32 and 54 times (small, large). B's does so 19 and 23 times. A's, at 3.4 and 6.7, misses the goal.
- Its image is the smallest, and the only one smaller than pickle's. B's is over three times as big. By arithmetic, three
  copies of B's extra 22 MB take 53 ms at 10 Gbit/s, against the 10 ms that B saves on a visit that reads everything.
- The library sees ordinary `Vec`s and `str`s through `read` and `write`: A and C share that code line for line. On B every
  type is offset arithmetic, growth leaves holes in the image, and a hostile image can make objects overlap.

## What it costs

- A visit that reads everything is 2 to 3 times slower than on B, and only 4.7 times faster than pickle on the small case
  (8.9 on the large). Restoring is dearer than saving: in A it is about three quarters of a hop, counting the freeing.
- A read is 2 to 3 ns slower than on A. It also needs `&mut` access and can fail, as an object is checked when first decoded.
  Operations on two objects (comparison, `extend`) must load both and then borrow them, or slots must be once-cells.
- Save no longer collects: garbage travels until a collection, and ids must stay stable while any clean bytes name them.
  The collector should run by allocation debt that is carried in the image, and scan encoded objects without decoding them.
- The unit of laziness is the object. Touching the big list decodes and re-encodes all of it, which is most of the gap
  between a hop that touches nothing (2.5 ms) and the hop above (3.4 ms).

## The guess beforehand

"C wins overall; B is fastest to save, but has bigger images." Mostly right. B has the fastest *first* save, but on the steady
hop C beats it, because B has 2.5 times the bytes to copy and hash. Not foreseen: plain C's image is 26 to 28% bigger than pickle's,
which stores each key once. Shapes fix that, and also make decoding faster.

## Not measured

Collection, compression, hashed dicts, and many shapes: the spike has one, and finds it by linear search. A real table needs a
hash and a bound, and dicts used as maps should keep their keys inline. B had no shapes either. They would save it 96 bytes a
record, leaving about 21 MB by arithmetic: still twice the winner.

## Why a NaN is a heap object

Every other float lives in its value, where `is` compares bits. But CPython's containers try identity before `==`, and a NaN is
the one number that is unequal to itself. So with `x = float("nan")`, `x in [x]` is true and `float("nan") in [x]` is false,
and a set keeps two NaNs that were made apart. Bits cannot tell those cases apart, and a serial number in the payload would
need a counter that stays unique across hops and messages. An object has an identity already, which images and parcels keep.
It costs one test after each float operation, and an allocation only when the result is a NaN. The NaNs of `json` are still
immediate, and asking a container to tell two of those apart is `Unsupported`.
