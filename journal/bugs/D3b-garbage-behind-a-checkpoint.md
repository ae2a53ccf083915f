# D3b. On a disk that another program had filled, one large checkpoint kept the log from freeing anything.

**How it showed.** One place had a checkpoint of 10 MB, another had deleted 20 MB, and 1 MB was free. The log never gave back the 20 MB. With no other program, a log whose places took half of
its disk filled the rest with old checkpoints, because its limit was then the whole disk.

Who found it was not recorded.

**Cause.** Segments were freed only oldest first, and the oldest could not be freed without room for a copy of its checkpoint.

**Fix.** When that copy does not fit, or the disk is short of space, the log rewrites the later segments that are mostly garbage, with the same frames but no values (`server/src/log/hollow.rs`). The format is unchanged.

**Test.** `garbage_is_freed_behind_a_checkpoint_that_another_program_has_left_no_room_to_copy`, in `crates/server/src/log/tests/small_disk.rs`. The tests of crashes now hollow segments at random.

**Cost.** Such a segment is read once more. A place still needs room for its own new checkpoint before the rows that it has deleted are freed.
