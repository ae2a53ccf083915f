# Leads from the tester of the operator's tools and the store

An independent tester (a model) left these, after under an hour with 22a3c9ae on a machine with a load of 40 to 130. All disks were in memory, so no power cut was tried.

## What held

- **Rows and batches** matched a model in live reads, in dumps and in restored backups. The rows were hex, base64, text and runs of one letter, with keys of up to 4 KB, and up to 590 MB of rows.
  Nodes were killed, paused, emptied, damaged, filled, added and removed, and went between releases 0.3, 0.4 and 0.5. Backups went to folders and to SeaweedFS.
- **One node with a store of 2.5 GB** was filled until it refused rows, overwritten, killed, and restored on a disk of the same size. Samples of its rows matched.
- **Waiting, held and cancelled launches,** forgotten names and ticks came through rolls, `finalize`, restores, retirements and losses. No sleep ended early through rolls and restores.
- **5,000 kept and forgotten batches** came through an upgrade, a retirement beside a kill, a restore and a loss. A backup of 1.4 GiB with 30,000 sleepers was restored on one node of 1 GiB.
- **Replicas of different releases** had the same bytes at backups' cuts, while scripts of `tests/cases` ran on them. Other such scripts' clusters showed the same results after an upgrade and a restore.

## Seen, and without a case

- `cluster restore --zones` of a backup from 0.3 exits 2 with "zones need format 15". The guide says that it "is restored without them".
- In a paused cluster, `place retire` waits "to hand over", and does not say that it needs `cluster resume`. `place declare-lost` does say so.
- A killed backup held up the next for 22 s when a node was killed 8 s after it, and otherwise for 11 s. The guide says 10 s.
- After `cluster restore` has failed for lack of room, `cluster up` of that directory makes a new, empty cluster, and says so.
- In one cluster of five nodes, one node had all three places, and so more than half of its disk. `status --wait-healthy` still waited after 90 s, and no replica moved to the two nodes that had one each.
- Just after a restore, `batches` can count a launcher as sending that the original had counted as stopped.

## Only read in the code

- `Leader::new` switches to the cluster's format before the leader cuts. So a place with no leader from a backup's cut until `finalize` would put format 16 into a backup of format 15, which release 0.4 cannot load.
  It takes a fault in the moment between the command's check that all places are ready and the cut. We did not hit that moment.
- A prepared place confirms its map before a command, but not before an outside call's answer. So if a service writes to one place after its cut, an agent at another can store the answer before its own.
  65 backups beside such a service, with short pauses of nodes, did not show it. A partition just after the places are prepared might.
- A slow reader of a dump holds files as a backup does, so it may set off [EB1](EB1-a-backup-sets-off-a-rewrite-that-fills-the-disk.md) at that place's leader.

## Not tried

Power cuts during a restore or an upgrade. S3 behind a faulty proxy. A restore with PostgreSQL. EB1 on three nodes, or under a night.
