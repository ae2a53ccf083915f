# KN37. The loss of a place brought all its outcomes into memory at once.

**How it showed.** A place with 1,000 outcomes of 500 kB was declared lost, on seven nodes of one machine. A node that only salvaged its replica went from 56 to 539 MiB. The stand-in's nodes went to between 1.5 and 1.9 GiB.

**Found by** a review of the documented limits.

**Cause.** Salvage made all its commands before it sent the first. The stand-in keeps every outcome that it is sent in memory, until one record judges them all.

**Fix.** In part. Salvage reads outcomes and parked agents 8 MiB at a time, and the same node now peaks at 71 MiB. It still reads the launches' names and mailboxes at once.

The stand-in is as it was, and no fix has been tried. It could turn outcomes away when memory is short, as it does when its disks are, but `results` would then exit 1 after a recovery that had ended. It should store them, and judge in several records.

**Test.** `crates/place/tests/transcripts/salvage_rounds.rs`. `losses:recovery-of-many-outcomes` shows the stand-in's part, and is expected to fail.

**Cost.** A home that does not answer now also holds up what later rounds have for other homes.
