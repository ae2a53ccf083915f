# R10f. After an accepted loss, old cursors and sessions matched new work

**How it showed.** Two of a place's disks were emptied, and the operator ran `place accept-loss --force`. A `results --wait` that had been waiting exited 0 without five launches that were acknowledged afterwards.
And a write with `once` got 200, but was never applied. Two bad disks are beyond the promises, but neither loss was one that the operator had accepted.

A review of the clients found it.

**Cause.** The place goes on from an older state, as it does after a restore from a backup, but its clients do not. New outcomes took positions that the reader had passed.
The count of sessions went back too, so two clients had the same session, and one's write was taken for a repeat of the other's.

**Fix.** A cursor may carry a checksum of the ids that it counts, and both clients send one. A home keeps that checksum for each position, and the node compares the two whenever it counts or reads.
If they differ, the reader fails with the new code `stale_cursor`. It does not simply begin again, because it has printed outcomes that no longer exist.

A session's id is now the time of day in microseconds, or one more than the last id if that is higher. So an old copy gives out ids that are new, and a session that it never knew has expired.
That needs a clock which was not far ahead earlier: if it was, ids are still counted up from where it left them.

A review of the fix found two faults in its first form. The checksum was a sum of CRCs, which is the same for most blocks of numbered ids, so it is now one CRC of all the ids.
And a change of capacity in a session such as 99, which had never been opened, got 200 and did nothing. A place now remembers its first session's id.

**Test.** `blocks_of_numbered_ids_have_different_checksums` in `crates/api/src/cursors.rs`, `a_reader_fails_if_outcomes_that_it_has_read_are_lost_and_others_take_their_positions` in `crates/cli/tests/cluster/disks.rs`, `test_a_reader_is_told_if_a_home_has_other_outcomes_than_it_has_read` in `python/tests/test_faults.py`,
and `an_old_copy_does_not_give_out_the_id_of_a_session_that_it_never_knew` in `crates/place/src/state/session.rs`.

**Cost.** Four bytes for each outcome, and a change to the place's format. Sessions' ids have 16 digits, which JSON's numbers still hold exactly.
