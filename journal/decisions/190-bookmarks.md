# Bookmarks: a restarted process may trust its disk

## The problem

A replica that restarts must hear from both peers, since its disk may be an old copy. Exclusions lift that only if the third node failed a moment earlier. In 44 episodes in which a node died
for good within seconds of a neighbour's fault, 21 needed `node remove --force` (K2).

## What cannot be done

A has rebooted, B is silent and C is up. Either A's disk is current, or it has lost a write that only B shares. A and C see the same in both cases, so they must wait. Only something outside the disk
can tell the cases apart, and a reboot leaves nothing. `status` gives the command that ends the wait.

## Options

| option | verdict |
|---|---|
| A marker on the disk, written at a clean stop. | It is rolled back with the data (`recovery --flaw bookmark-on-disk`). |
| Five replicas. | Needs five hosts, and three synced copies for each commit. Not built. |
| Each replica's term and position in the kernel's memory. | Leaves out votes, exclusions and the map, which are promises too. Not built. |
| **One number for the whole log in the kernel's memory,** with the list of recovered replicas on the disk. | Chosen. It costs one small item in each batch, and one write to `tmpfs` for each sync. |

A replica that had not recovered must not be trusted, or a second restart would make an emptied disk good (`--flaw intact-before-recovery`).

The model lets an intact replica skip any answer at any time, and finds that safe. The node is more careful: it still asks, and skips only a dead peer. So while all three are up, the checks for a second
history and for two lost disks work as before, and nothing depends on the bookmark.

A blank replica of a group that was born during this run is intact too. Without that, a node that was paused just after a founding stalled its places in 1 run of 80.

## An old bookmark

The first design took a missing bookmark to be the only failure. But a node may run once where it cannot reach the file, as another user or in a container. Its earlier bookmark then matches an old
copy of its disk. So the watermark names the last process that ran, and a bookmark of any other is ignored. A move to another machine and back defeats that too, so a bookmark expires after two minutes.

It is in `/dev/shm`, because only root may write in `/run`, and in containers `/run` is often on the disk. It is named after the cluster and the node, and not after the data directory, so that all copies of a
directory share one.

A machine that is restored with its memory gets its old bookmark back. The node drops it when it notices the restore, but the operator must now reboot to be sure.
