# What grew in a long night

## Sessions

In 44 minutes three nodes grew from 2.2 to 3.0 GB ([420](420-the-real-night-at-full-size.md)). They were killed in turn, so the cause had to be in the replicated state, and not in the allocator.

Our first heap profile, with 300 requests a second, showed next to nothing. With 6,000, sessions grew from 0.6 to 12.5 MB a node in 105 s. That would be 300 MB in 44 minutes, against the 270 that were seen.

A client dropped a session that had been idle for a second. Clerks write about twice a second at a depot, so about one write in six opened a new session, which is a second commit.
A place keeps 2,048 idle ones, in its header, which every checkpoint copies and writes.

Both clients now reuse a session for 10 s, of the 120 that a place promises. A session's answers also keep no spare capacity. We did not move sessions to the store, since every write would then have to read one.
So short-lived clients can still fill each place's 2,048. We have not shown that sessions explain the fall in that night's rate.

In the first profile a node had 257 MiB of live data, and about 300 resident. While sleepers were launched it had 110 live and about 200 resident, since free pages are kept for 2 s. Neither gap grew, so the allocator's settings stay.

## The waves

`full_size_waves_do_not_grow_memory_or_disk` measures 15 s after each wave. Each row is one run, in MB for three nodes.

| | memory after waves 2 and 5 | disk |
|---|---|---|
| before | 406, 485 | 98, 120 |
| the log's idle time counts from its last record | 220, 260 | 4.7, 2.4 |
| that, and the cache is swept sooner | 204, 202 | 2.8, 3.8 |

The log shrinks after 8 s without a write. But the checkpoints that follow the last record, and leaderships that go home, are writes too, so it often misses the 15 s.
The cache drops the blocks of deleted files only once they take an eighth of its capacity, which is up to 64 MiB. Both are bounded.

**The two changes, c883d04f and 78108707, are kept only in the history.** They came too late for a whole run of CI.
The test fails with them too, since it allows the disk a tenth more. After the third wave of the last run the disks had 35 MB, so one log had probably still not shrunk.
