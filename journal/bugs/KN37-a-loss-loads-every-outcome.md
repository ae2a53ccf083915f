# KN37. The loss of a place brought all its outcomes into memory at once.

**How it showed.** A place with 1,000 outcomes of 500 kB was declared lost, on seven nodes of one machine. A node that only salvaged its replica went from 56 to 539 MiB. The stand-in's nodes went to between 1.5 and 1.9 GiB.

**Found by** a review of the documented limits.

**Cause.** Salvage made all its commands before it sent the first. The stand-in keeps every outcome that it is sent in memory, until one record judges them all.

Six more things grew in the same way. One record judged every launch, with all its output. The last states and the unread mail that replicas sent lay in the header. A replica built all mail and output before it sent any. Every place listed each of its living agents in its header, at 1.6 kB each. And a follower that caught up took any number of tiny records that each loaded a megabyte.

**Fix.** Salvage reads 8 MiB at a time. From format 16 on, what it sends waits in the store, and each phase goes through a place's launches in pages ([1210](../decisions/1210-a-loss-recovery-goes-in-pages.md), which has the measurements).

**What is left.** The launches whose record or claim was at the lost place are still named all at once: by each survivor, by each of its replicas, and by the stand-in to its witness. 400,000 at one place took a node to 784 MiB. So are the messages that agents carry. A cluster that has not been finalized is as it was.

**Test.** The cases `loss_memory:*`, and the transcripts `loss_walks.rs` and `salvage_rounds.rs`. `losses:recovery-of-many-outcomes` is unchanged, and is still expected to fail. It allows 150 MiB on a host of any size, and saw 228 and 274. A large host lets 96 MiB of changes wait for each flush, and keeps 256 MiB of entries, which we take to be the reason.

**Cost.** A loss recovery takes a commit for each megabyte, and `Report` a round trip for each thousand agents. A record that loads an outcome of over 64 KiB writes a quarter as much to the log. A home that does not answer also holds up what later rounds of salvage have for other homes.
