# A hung cluster directory

## The problem

The log's thread wrote the watermark, which is in the cluster's directory. With that file system frozen, a node with a sound data disk committed nothing.
[Journal 231](231-tables-as-files.md) left it so, because an exact watermark must be marked as inexact before the next sync is reported.

## The options

| | |
|---|---|
| Write it from another thread, and never wait. | A node that is killed meanwhile, and loses its disk, vouches for too short a log. Not built. |
| Never call it exact while the node runs. | Two idle nodes that lose their disks would always need the operator. Not built. |
| **Wait half a second for another thread, and then retract the claim elsewhere.** | An exact watermark counts only until a reboot, so an empty file in `/dev/shm` lasts just long enough to retract it. The node goes on with the spare file that it already had for a directory that cannot be written. |

If the retraction cannot be written, the node waits as before. If both directories are on one file system, the log's thread still does the writing, since they would hang together.

With `fsfreeze` on one node's directory, an agent visited six places in 0.7 s, and the node stayed ready.

## What is left

A container that is started afresh has lost the retraction. That matters only if its node was killed during the hang, has lost its data and its spare file, and a second disk of the same place is bad too.
A node cannot start while its cluster's directory hangs.
