# 501. The promise check after the changes to the store, the log and reads

## The problem

Since [the last check](401-the-last-promise-check.md), nodes answer small reads by themselves, the store caches merged ranges, images travel as deltas, small steps run in convoys, and the log writes directly.
The simulator has neither the real store nor the transport, so only real processes meet those under faults. A model that had written none of these parts read them, extended the check and ran it.

## What the check needed

| new mechanism | the gap | now |
|---|---|---|
| Reads at the node | Every judged read had a scan, so none took the shortest path. | Half are only gets. The profile `reads` has 16 clients at three places. |
| Direct writes | A loop device keeps each one, synced or not. So a power cut could no longer lose the log's last writes. | Most nodes whose power is cut are refused direct writes. **No test of real processes loses an unsynced direct write.** Only the log's unit tests drop such writes. |
| Convoys | One begins only while its place has a queue and no step on a worker. | The profile `convoys` floods two places with small steps. |

## That it can fail

We hunted the new bugs, and three old ones whose code had moved. Each run had 20 s of faults. The other 19 of `hunts.py` were not hunted again.

| planted bug | caught in run |
|---|--:|
| `read-the-copy-of-an-earlier-run`, `hide-a-convoys-writes`, `keep-an-old-range` | 1 |
| `acknowledge-before-the-sync`, `outgrow-memory-alone`, `keep-a-deleted-row` | 1 |
| `rebuild-a-delta-from-old-bytes` | 2 |
| `read-a-copy-without-a-quorum` | **None of 3.** Then 2, with 75 s of faults. |

## What reading found

An original's id was a random number for each process, and a count. A machine that is put back to a snapshot of its memory would have used such an id again for other bytes, and a peer could have rebuilt
a wrong image. We did not reproduce it. The id now has a checksum of the bytes.

## The runs

The code of b0a0ef64, built with the profile `quick`, ran with new seeds on 24 cores of a machine whose load average was 45 to 150.

| runs | seeds | faults in each | launches | hops | HTTP requests | faults and changes | lost data or wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| All 44 profiles | 957300 to 957343 | 30 s | 58,751 | 1,104,964 | 178,100 | 1,098 | 0 |
| `regions`, `reads`, `convoys`, `power`, `flushes`, `heavy`, `threads`, `syncs` | 272596 to 272603 | 75 s | 47,170 | 927,323 | 67,752 | 351 | 0 |

The first row judged all 66 promises, and the judge caught all 94 falsified histories.

Two runs stalled, both of `regions` with the seed 957330. The check had left registries out when it chose faults that the cluster must tolerate.

| run | what the check had done | what the cluster did |
|---|---|---|
| The first | It emptied two of the three disks of three registries at once. | They halted, as they must. |
| The same seed, with that corrected | It cut all three links among the nodes of three registries. | A batch waited until the links were mended. |

Both choices now count registries, and no limit has changed. That seed then passed, and so did three new ones with 11 lasting faults.

After the last fixes, the whole check ran again on 8d7c4570, with new seeds and 30 s of faults in each run. All 66 promises held, through 1,114 faults and changes and 1,637,136 hops.
