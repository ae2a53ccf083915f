# 942. A crash just after another node's restart

## The problem

With three nodes and `--seconds 20 --crash-every 7 --seed 12`, the real night stopped for 14 s and crawled for 10 more. Each node is killed 2 s after the last one was started again.

We had each node note its start, its retained entries and its snapshots every second. This was a `quick` build on 32 virtual cores, with 20 million rows. Every answer was right.

## The two causes

**A start took over 2 s.** The node read its whole log, dropped it, and then read each live item from the disk again. For a log of 348 MB that was 31,000 more reads, most of them cold.
So the next node died while the other two still excluded the first, and nothing could serve.

**The survivors ran out of room for the entries that the dead node lacked.** Once a node retained half of its limit, each tick gave up on eliding the newest entries, whose agents had yet to leave.
That rule lets a lazy follower have them sooner. But while a node is down there is no lazy follower, and the entries only kept their images for good. The survivors reached their limit of 768 MiB within 6 s, and dropped entries.
After the next kill, the new leaders had to send hundreds of snapshots to the only other living replica, and could commit nothing meanwhile.

## The result

A start now takes values from the segments that it has just read, within an eighth of the node's memory. And entries are hurried only if a lazy follower can take them. Each row is one night.

| | hops/s | longest stall, s | the first victim's start, s | most retained, MiB | snapshots from one node |
|---|--:|--:|--:|--:|--:|
| before | 11,400 | 14.0 | 2.5 | 768 | over 500 |
| the quicker start, with decisions [940](940-idle-cores.md) and [941](941-huge-pages-while-busy.md) | 15,800 | 14.5 | 1.4 | 768 | over 300 |
| **that, and the new rule** | 25,900 | 1.6 | 1.1 | about 430 | none |

Starts took 0.7 to 2.5 s before, and 0.8 to 2.0 s after. They depend on how full the log is, so that gain is rough. On a shared machine, the threads' sleeps in one start fell from about 6,000 to 400, and its peak memory rose from 440 to 750 MB.

## What is left

A start that takes longer than the gap between two crashes still stalls three nodes until the second victim returns. So does an outage long enough to fill the limit with elided entries, if a second node dies before the snapshots are done.
