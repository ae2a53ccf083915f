# G1c. Places overfilled their disks together, and then waited for each other.

**How it showed.** With 150 agents of 2 MB at 6 places, on three disks of 250 MB, 3 of 17 runs on a busy machine had not ended after 100 s. In one, a single launch ended in the first 55 s. With 48 places, all three disks filled for good in 2 of 2 runs.

**Found by** a test.

**Cause.** Each place started agents on the strength of the same free space, so the overshoot grew with the number of places. With 6, it was about as large as the overdraft that arrivals may use. Nearly every hop was then refused, although it would have added nothing to any disk: each node held both places.

**Fix.** Large steps are paced for the whole node. An arrival needs no room in the account of a node that holds its source too. A place that has none of an owner's agents may overdraw for one ([710](../decisions/710-many-places-on-one-disk.md)).

**Test.** `crowded:many-places`, and `crates/place/tests/transcripts/small_disks.rs`.

**Cost.** A step that adds more than its place's part of the free disk runs twice.
