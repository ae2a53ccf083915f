# RM1. Steps ran in vain beside the copies of a huge record.

**How it showed.** Sixty launches each failed while they held 200 MB. In 1 of 4 runs on a busy machine, two nodes passed their 3,000 MB.

**Found by** a test.

**Cause.** We did not see that kill again, so this is from traces of the nodes' memory and from reading. A record of 200 MB exists several times until it is stored. Meanwhile both workers went on to the next such steps, which took as much again and were then discarded.
Two that ended together were both recorded, because the node had not yet heard of the first. Our first guess, that these steps skipped the check for room, was wrong. Having the allocator return pages at once did not help either: the peak was 1,995 MB.

**Fix.** After a huge result, workers wait while their node is busy, and go on one at a time. A place counts its own uncommitted records before the node does. The peak was then 1,538 to 2,088 MB in 6 runs, beside 1,895 and 2,417 MB without the fix.

**Test.** `runaway:failed_states`, by chance, and the test in `crates/server/src/handed_in.rs`.

**Cost.** Steps that each store over a fortieth of a node's memory run one at a time there.
