# 601. A disk with a write cache, for tests

## The problem

The log writes directly by default, and a loop device keeps every direct write. So no power cut had lost an unsynced one.

## The options

| option | verdict |
|---|---|
| Hold writes back in a preloaded library. | Not built. The log's `pwritev` comes from `rustix`, which need not call the C library. |
| A device mapper target. | Not built. The test machine has no `/dev/mapper`. |
| **A loop device whose file is on a second loop file system.** | Chosen. The outer page cache is the disk's cache, and a flush empties it. A cut writes back random parts of it, and shuts the outer file system down first. |

## What it showed

One run made 15 cuts in a cluster of three and 8 in a cluster of one, and lost nothing. Without syncs, 32 of 44 confirmed rows were lost. With syncs but no flushes (`nobarrier`), a confirmed row was lost too, which shows that the cache itself loses writes.
The cases are in `tests/cases/write_caches.py`.
