# C19e. Looking at a cluster whose disks were nearly full took it down

**How it showed.** Other files filled the disks of all three nodes. After 300 requests for `/v1/stuck`, nodes logged `disk_full`, and `forget` no longer ended. Before [C19d's fix](C19d-a-cut-off-leader-showed-the-past.md) it worked.

Who found it was not recorded.

**Cause.** Each inspection committed an empty record at every place, and those used up the space that a node reserves for getting out of that state.

**Fix.** While any living replica of a place is short of disk, its leader answers without a commit, unless it has just woken from a pause.

**Test.** `an_inspection_takes_none_of_the_last_room_on_a_disk_unless_the_leader_has_just_woken`, in `crates/place/tests/transcripts/inspection.rs`.

**Cost (C19f).** If the leader of such a place is also cut off, it may show the past for the few seconds until it notices. Calling all its answers incomplete would fail `batches` just when an operator needs it, to find
what to forget. Confirming a leader without writing would need a new exchange between replicas. The test that follows the one above is expected to fail.
