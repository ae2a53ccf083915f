# 32. The third copy of an image is written only for an agent that stays

## The problem

The mix was bound by the disk: 33,192 hops/s at 63 KiB a hop is 2.1 GB/s, which is all that this machine's disk gives. Three copies of a
15 KiB image explain 46 KiB. The rest was checkpoints, full of agents that had left by the time they were written.

An image is garbage as soon as its agent has been accepted at the next place, which takes some milliseconds. We were writing each three times.

## The options

| | disk | wire | why not |
|---|---|---|---|
| three full copies | 3 | 3 | |
| send to both followers, and let one put off its write | 2 | 3 | It saves no encryption or copying, and two followers must agree on which waits. Not built. |
| send the third replica a digest of the last second, to be applied at once | 2 and a bit | 2 and a bit | No replica ever holds a partial state, but agents in doubt at the end of each second go whole, and after a restart a commit index can fall inside a digest anyway. Not built. |
| **send the third replica the same entries, late, and thinned** | 2 | 2 | |

## Why the fault model holds

A commit never needed more than two disks, and nothing in Raft or in the [rejoin rule](11-node.md) assumes that the third keeps up. So the only new
thing is an entry without an image. It is thinned only if the leader has *applied* the entry that removes that resident. That entry is
committed, so whoever leads later has it, and applies it before it serves: the rejoin rule is what keeps this true when a disk forgets. Followers never
read images. A leader that does find a hollow resident has lost two disks, and halts its place as it does for any other sign of that.

What changes is the margin beyond the promises. For about half a second, a record is on two disks where it used to reach the third within
milliseconds. Losing those two at once was never survivable, since the third could not know what it lacked.

The same argument lets a checkpoint wait 400 ms, and then leave out the images of those that have gone. And entries kept for a follower that is
down are thinned too, so that it more often catches up from memory, and with little to read.

## Numbers

600 places on 16 nodes, 32 cores, alternately. Every run is shown. Runs last 7 to 18 s.

| | three copies, `41e1dc7` | thinned, `a29686e` |
|---|---|---|
| mix, hops/s | 40,323 · 39,283 · 40,313 | 68,034 · 61,248 · 64,486 |
| mix, KiB to disk a hop | 58 · 62 · 63 | 32 · 34 · 31 |
| mix, µs of CPU a hop | 519 · 455 · 450 | 330 · 341 · 324 |
| 4 KiB, hops/s | 86,857 · 89,691 · 87,865 | 103,244 · 105,936 · 104,147 |
| 4 KiB, µs of CPU a hop | 272 · 256 · 259 | 226 · 218 · 219 |
| 4 KiB paced at 40,000, p50 in ms | 5.6 · 6.5 · 5.4 | 4.9 · 4.6 · 4.8 |
| 4 KiB paced at 40,000, p99 in ms | 13.4 · 13.4 · 10.5 | **20.1 · 24.0 · 19.2** |

The loser is the code as it stood, `41e1dc7`.

## What it costs

The tail. A commit used to wait for the faster of two followers, and now waits for a chosen one. The leader changes its followers' roles when the
partner takes four times as long as partners have lately taken, and at first never sooner than 20 ms, which is where the 99th percentile then sat.
That floor is now 8 ms. We did not use a fixed limit, because at saturation every acknowledgement is late, and the roles would change all the
time just when the saving matters.

When a leader dies, only its partner can win the election. So a replica that is asked for its vote by one that is behind it now stands at once.

The simulator demanded equal states at equal indexes. It now allows an image to be missing, and demands that its agent has left in the newest
state that any replica has applied.
It judges every checkpoint in the same way as it is written.

Review found one place where applying a record did look at an image: a census asked whether a caller held its traveller's, and thinning had dropped
even the fact. No leader could have been misled, since that caller had left, but replicas differed. A hollow resident now loses only bytes.
