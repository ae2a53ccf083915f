# EE5. A block that committed before `upgrade finalize` failed after it.

A block's statement had the `repr` of keywords that were members of an enum. It committed, the upgrade was finalized, and its replay then failed with `MachineFault`. No release had this bug.

**Found by** an independent tester (a model), who attacked the fix of [CE7](CE7-a-keyword-loses-its-class.md).

**Cause.** Each step asked the cluster's format whether names keep their classes. So the rehearsal and the replay ran by different rules.

**Fix.** The seed in a block's receipt ends with a mark if it was rehearsed in format 16, and the replay goes by that. A new field would have changed what every database stores.

**Test.** `a_block_is_replayed_as_it_was_rehearsed_although_the_upgrade_is_final_by_then` in `transcripts/keywords.rs`. On real nodes, `tests/cases/run EE5`.

**Cost.** A block's seed has 192 random bits, and not 256.
